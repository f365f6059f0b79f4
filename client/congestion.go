package client

import (
	"sync/atomic"
	"time"
)

// congestion notices when everything has become slow at once, as when a heal finds the
// machines with no time to spare. The habits that make a Client quick then keep it slow.
// Each message that finds a request out starts another, on a new connection, whose
// handshake costs more than the message does. Each answer that comes a little late loses
// its connection, and has its node probed and avoided. And a backlog's batches stay small,
// where they cost the most, because even a small one takes long.
//
// So under congestion a Client trades a little time for much less work. Messages wait for
// the request that is out ([Client.pump]), requests wait for a connection ([preferShared]),
// nodes get longer ([Client.patience]), and a backlog is paced by what it adds to the delay.
type congestion struct {
	threshold time.Duration
	// excess is how much longer than their [distance] the fresh requests to all nodes take.
	// It is a mean that moves slowly, so that one slow node is not taken for all.
	// Client.mu guards it, and nearest, which is the distance of any node at all.
	excess  time.Duration
	nearest distance
	spell   atomic.Pointer[spell] // nil while the excess is below the threshold
}

// spell is the latest word of congestion. It runs out, as a Client may stop sending.
type spell struct {
	delay time.Duration
	until time.Time
}

const spellLife = 5 * time.Second

// acquaintance is how long a node is taken to be as near as the nearest. When many Clients
// start together, all their first answers are slow, and that must not pass for distance.
const acquaintance = time.Minute

func (c *congestion) note(n *node, took time.Duration) {
	c.nearest.note(took)
	excess := took - n.distance.quickest
	if time.Since(n.met) < acquaintance {
		excess = took - c.nearest.quickest
	}
	var s *spell
	if c.excess += (excess - c.excess) / 16; c.excess > c.threshold {
		s = &spell{min(c.excess, 4*c.threshold), time.Now().Add(spellLife)}
	}
	c.spell.Store(s)
}

// delay is what congestion adds to any request just now, or zero if there is none.
func (c *congestion) delay() time.Duration {
	if s := c.spell.Load(); s != nil && time.Now().Before(s.until) {
		return s.delay
	}
	return 0
}

// distance is the quickest that a node has lately answered. Neither fewer requests nor
// smaller ones would save any of that time.
type distance struct {
	quickest time.Duration
	at       time.Time
}

// distanceLife is far longer than congestion lasts, yet lets a link become slower for good.
const distanceLife = 10 * time.Minute

func (d *distance) note(took time.Duration) {
	if took <= d.quickest || time.Since(d.at) > distanceLife {
		*d = distance{took, time.Now()}
	}
}
