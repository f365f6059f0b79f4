package client

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// caution decides whether a line sends one call at a time after a rejection.
//
// Whatever was sent behind a rejected call waits out its time at the host. To send one at a time avoids
// that, but costs a round trip for each. So a line does so only if the calls between its last two
// rejections would have cost less that way than one such wait, and only until it has spent as much.
type caution struct {
	alone   bool
	taken   int           // turns since the last rejection, or since the line began
	gap     int           // turns between the last rejection and the one before
	fastest time.Duration // of the round trips that waited for no other call; zero before the first
	spent   time.Duration // on those, since the last rejection
}

func (c *caution) noteRejection() {
	*c = caution{alone: true, gap: c.taken, fastest: c.fastest}
}

// noteTurn takes in a call that has taken its turn. Wait is what a rejection costs those behind it.
func (c *caution) noteTurn(k *call, took, wait time.Duration) {
	if c.taken++; k.after != "" {
		return
	}
	if c.fastest == 0 || took < c.fastest {
		c.fastest = took
	}
	if c.spent += took; c.spent > wait || time.Duration(c.gap)*c.fastest > wait {
		c.alone = false
	}
}

// idleCautions keeps the caution of lines that have emptied while they sent one call at a time. Most lines
// empty between two messages, and would otherwise meet each rejection as if it were their first.
type idleCautions map[ident.Actor]idleCaution

type idleCaution struct {
	caution
	until time.Time
}

const (
	maxIdleCautions = 4096
	idleCautionTime = 5 * time.Second // so that a burst long after a rejection is not slowed
)

func (m idleCautions) keep(l *line) {
	if !l.caution.alone {
		return
	} else if len(m) >= maxIdleCautions {
		clear(m)
	}
	m[l.actor] = idleCaution{l.caution, time.Now().Add(idleCautionTime)}
}

func (m idleCautions) restore(l *line) {
	if idle, found := m[l.actor]; found {
		if delete(m, l.actor); time.Now().Before(idle.until) {
			l.caution = idle.caution
		}
	}
}
