package client

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// stopAndWait decides whether a line sends one call at a time after a rejection.
//
// Whatever was sent behind a rejected call waits out its time at the host. To send one at a time avoids
// that, but costs a round trip for each. So a line does so only if the calls between its last two
// rejections would have cost less that way than one such wait, and only until it has spent as much.
type stopAndWait struct {
	alone   bool
	taken   int           // turns since the last rejection, or since the line began
	gap     int           // turns between the last rejection and the one before
	fastest time.Duration // of the round trips that waited for no other call; zero before the first
	spent   time.Duration // on those, since the last rejection
}

func (s *stopAndWait) noteRejection() {
	*s = stopAndWait{alone: true, gap: s.taken, fastest: s.fastest}
}

// noteTurn takes in a call that has taken its turn. Wait is what a rejection costs those behind it.
func (s *stopAndWait) noteTurn(k *call, took, wait time.Duration) {
	if s.taken++; k.after != "" {
		return
	}
	if s.fastest == 0 || took < s.fastest {
		s.fastest = took
	}
	if s.spent += took; s.spent > wait || time.Duration(s.gap)*s.fastest > wait {
		s.alone = false
	}
}

// idleStopAndWaits keeps that state for lines that have emptied while they sent one call at a time. Most lines
// empty between two messages, and would otherwise meet each rejection as if it were their first.
type idleStopAndWaits map[ident.Actor]idleStopAndWait

type idleStopAndWait struct {
	stopAndWait
	until time.Time
}

const (
	maxIdleStopAndWaits = 4096
	idleStopAndWaitTime = 5 * time.Second // so that a burst long after a rejection is not slowed
)

func (m idleStopAndWaits) keep(l *line) {
	if !l.stopAndWait.alone {
		return
	} else if len(m) >= maxIdleStopAndWaits {
		clear(m)
	}
	m[l.actor] = idleStopAndWait{l.stopAndWait, time.Now().Add(idleStopAndWaitTime)}
}

func (m idleStopAndWaits) restore(l *line) {
	if idle, found := m[l.actor]; found {
		if delete(m, l.actor); time.Now().Before(idle.until) {
			l.stopAndWait = idle.stopAndWait
		}
	}
}
