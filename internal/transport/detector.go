package transport

import (
	"slices"
	"time"
)

const (
	// step is the unit in which silence is counted. Steps that this node misses do not count, so its own pause
	// blames nobody.
	step = 20 * time.Millisecond
	// probeAfter is the quiet that earns a peer a probe. A busy link needs none.
	probeAfter = 3 * step
	// leastPatience is just over TCP's least time-out, so that one lost packet is no silence.
	leastPatience = 11 * step
	// gapMemory is for how long a gap in a peer's traffic makes us more patient with it.
	gapMemory = time.Minute
	// A gap as long as outage is one, and says nothing of how steady the peer is while it works.
	outage = silenceLimit * tick
)

// detector decides when one peer has fallen silent. It does no I/O, and reads no clock.
//
// Its patience follows the peer. A far one gets two round trips more. One whose traffic has had gaps, through lost
// packets, stolen time or a flapping link, gets twice the second longest: one gap is an accident.
// So whatever keeps happening stops raising alarms, and the slower time-outs of the layers above take over.
type detector struct {
	quiet time.Duration // since it was last heard
	trip  time.Duration // the shortest of its answers to probes; zero until the first
	gaps  []gap         // oldest first
	usual time.Duration // the second longest of those
}

type gap struct {
	length time.Duration
	ended  time.Time
}

// advance counts one step, in which the peer was heard or not. It reports whether a probe is due.
func (d *detector) advance(now time.Time, heard bool) (probe bool) {
	if len(d.gaps) > 0 && now.Sub(d.gaps[0].ended) > gapMemory {
		d.remember(d.gaps[1:])
	}
	if !heard {
		d.quiet += step
		return d.quiet%probeAfter == 0
	}
	if length := d.quiet + step; 2*length > leastPatience && length < outage {
		d.remember(append(d.gaps, gap{length, now}))
	}
	d.quiet = 0
	return d.trip == 0
}

func (d *detector) remember(gaps []gap) {
	d.gaps, d.usual = gaps, 0
	var lengths []time.Duration
	for _, g := range gaps {
		lengths = append(lengths, g.length)
	}
	slices.Sort(lengths)
	if n := len(lengths); n >= 2 {
		d.usual = lengths[n-2]
	}
}

// answered takes the round trip of a probe.
func (d *detector) answered(trip time.Duration) {
	if d.trip == 0 || trip < d.trip {
		d.trip = max(trip, 1)
	}
}

// overdue is the peer's quiet as a share of our patience. From 1 on, it is silent.
// A peer that has never answered a probe may be any distance away, and is not judged.
func (d *detector) overdue() float64 {
	if d.trip == 0 {
		return 0
	}
	patience := max(leastPatience+(2*d.trip).Truncate(step), 2*d.usual)
	return float64(d.quiet) / float64(patience)
}
