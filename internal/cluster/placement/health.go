package placement

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Health is how a node fared over one sampling period.
type Health struct {
	// Waiting is how many of its threads, on average, were ready to run and had no processor. Stolen time counts.
	Waiting float64
	// Running is how many of them were running, or zero if it cannot tell.
	Running float64
	// Cores is how many could be, or zero if it cannot tell.
	Cores float64
	// Sync is the mean time of its log's syncs, or zero if there were none.
	Sync time.Duration
	// Overloaded says that its admission queue kept work waiting, or refused some, for want of something of its own.
	Overloaded bool
	// ReadsAll says that its release reads all that any other can have stored, and Outdated that it does not. It may have said neither.
	ReadsAll, Outdated bool
}

// slowdown is how many times longer its work takes than it would if no thread waited.
func (h Health) slowdown() float64 { return 1 + h.Waiting/max(h.Running, 0.01) }

// A Sample is what the nodes have reported of one period.
type Sample struct {
	Health map[ident.Node]Health   // of those that are willing, and answered
	Rates  map[ident.Shard]float64 // in turns a second
	// Unreadable has the hosts that stand in for another, and cannot read some of a shard's values.
	Unreadable map[ident.Shard]ident.Node
}

// window is how many samples are weighed. What lasts for less, such as a pause or a flush, moves nothing.
const window = 5

// samples are the last [window], oldest first.
type samples []judged

// judged is a sample with its median node, against which the others are held. So what befalls all blames none.
type judged struct {
	Sample
	median Health
}

func (ss samples) with(s Sample) samples {
	of := func(figure func(Health) float64) float64 {
		var known []float64
		for _, h := range s.Health {
			if f := figure(h); f > 0 {
				known = append(known, f)
			}
		}
		return median(known)
	}
	overloaded := 0
	for _, h := range s.Health {
		if h.Overloaded {
			overloaded++
		}
	}
	running := max(of(func(h Health) float64 { return h.Running }), 0.01)
	return append(ss[max(0, len(ss)+1-window):], judged{s, Health{
		Running: running, Waiting: running * (of(Health.slowdown) - 1), Overloaded: 3*overloaded > len(s.Health),
		Cores: of(func(h Health) float64 { return h.Cores }),
		Sync:  time.Duration(of(func(h Health) float64 { return float64(h.Sync) })),
	}})
}

func (s judged) anyOverloaded() bool {
	for _, h := range s.Health {
		if h.Overloaded {
			return true
		}
	}
	return false
}

// size is a node's cores over the median node's. They are measured, so a small difference counts as none.
func (s judged) size(n ident.Node) float64 {
	if cores := s.Health[n].Cores; cores > 0 && math.Abs(cores/s.median.Cores-1) > 0.1 {
		return cores / s.median.Cores
	}
	return 1
}

// median sorts the values. It is the lower of two, and zero for none.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (ss samples) latest() judged { return ss[len(ss)-1] }

// reports counts those of the last few samples that a node is in.
func (ss samples) reports(n ident.Node, few int) int {
	return count(ss[max(0, len(ss)-few):], func(s judged) bool { _, there := s.Health[n]; return there })
}

// steady reports whether enough is known of a node.
func (ss samples) steady(n ident.Node) bool {
	return ss.reports(n, 1) == 1 && ss.reports(n, window) >= window-1
}

// present is false for a node that has missed two samples running. A busy one may miss one.
func (ss samples) present(n ident.Node) bool { return ss.reports(n, 2) > 0 }

// lasts reports whether something holds of a node in all the samples, or all but one.
func (ss samples) lasts(n ident.Node, holds func(h, median Health) bool) bool {
	return count(ss, func(s judged) bool { return holds(s.Health[n], s.median) }) >= window-1
}

func (ss samples) overloaded(n ident.Node) bool {
	return ss.lasts(n, func(h, _ Health) bool { return h.Overloaded })
}

// rate is a shard's turns a second.
func (ss samples) rate(id ident.Shard) float64 {
	rates := make([]float64, 0, window)
	for _, s := range ss {
		rates = append(rates, s.Rates[id])
	}
	return median(rates)
}

const (
	// A node is robbed of its processors if its threads wait twice as long as
	// the median node's would for that work, and by enough to do harm.
	robbedFactor, robbedWaiting = 2, 0.2

	// leastSpeed is that of a node that should host nothing.
	leastSpeed = 0.05
	// A node that hosts less may look well for that reason alone. So it is believed a little more with each sample.
	regain = 0.01
	// An overload that most nodes do not share has a cause that no figure shows, such as reads or a slow processor.
	overloadedSpeed = 0.9
)

// unrobbed is the share of its cores that is not taken from a node.
func (ss samples) unrobbed(n ident.Node) float64 {
	if !ss.waitsLonger(n, robbedFactor) {
		return 1
	}
	return ss.share(n)
}

// waitsLonger reports whether a node's threads keep waiting over so many times as long as the median node's would
// for that work, and by enough to do harm.
func (ss samples) waitsLonger(n ident.Node, factor float64) bool {
	return ss.lasts(n, func(h, median Health) bool {
		return h.Waiting > factor*(median.slowdown()-1)*max(h.Running, 0.01)+robbedWaiting
	})
}

// share is how fast a node's threads get on, against the median node's.
func (ss samples) share(n ident.Node) float64 {
	var shares []float64
	for _, s := range ss {
		shares = append(shares, s.median.slowdown()/s.Health[n].slowdown())
	}
	return min(median(shares), 1)
}

// speed is the share of its cores that a node can be counted on for, given the share at the last sample.
// A node that is busier than most has shown the cause of its overload.
func (ss samples) speed(n ident.Node, before float64, busier bool) float64 {
	speed := min(before+regain, ss.unrobbed(n))
	// With less to do it no longer stands out as robbed, though as much is taken from it.
	if share := ss.share(n); share < 1-margin && ss.waitsLonger(n, 1) {
		speed = min(speed, max(before, share))
	}
	alone := func(h, median Health) bool { return h.Overloaded && !median.Overloaded }
	if last := ss.latest(); ss.lasts(n, alone) && last.Health[n].Overloaded && !busier {
		speed = min(speed, overloadedSpeed*before)
	}
	if ss.grey(n) {
		return leastSpeed
	}
	return max(speed, leastSpeed)
}

// ceilings are the turns a second that nodes have hosted while they were overloaded. That is the one true measure of a
// node's capacity, so it is given no shard that would take it there again. Only a try can show that it has improved.
type ceilings map[ident.Node]ceiling

type ceiling struct {
	turns      float64
	at, length int // in samples
}

// A ceiling holds for four times as long after each try that failed.
const firstCeiling, longestCeiling = int(10 * time.Minute / SampleEvery), int(4 * time.Hour / SampleEvery)

// note takes what a node has hosted in the latest sample.
func (cs ceilings) note(n ident.Node, hosted float64, ss samples, now int) {
	c, overloaded := cs[n], ss.latest().Health[n].Overloaded
	switch {
	case overloaded && ss.overloaded(n):
		if now-c.at >= c.length {
			c.length = min(max(4*c.length, firstCeiling), longestCeiling)
		}
		cs[n] = ceiling{hosted, now, c.length}
	case !overloaded && hosted > c.turns, now-c.at >= 2*c.length:
		delete(cs, n)
	}
}

// of is how much a node may host, with a margin.
func (cs ceilings) of(n ident.Node, now int) float64 {
	if c := cs[n]; now-c.at < c.length {
		return (1 - margin) * c.turns
	}
	return math.Inf(1)
}
