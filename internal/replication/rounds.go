package replication

import (
	"cmp"
	"time"
)

const (
	shortestRound, longestRound = 2 * time.Millisecond, 8 * time.Millisecond
	// longestPressedRound is for a node that is short of processors, where the time saved on rounds shortens every other wait.
	longestPressedRound = 16 * time.Millisecond
	// busyRatePerCore is how many overlapping writes a second make a node work in the shortest rounds.
	// Without rounds they would take about a fifth of its time.
	busyRatePerCore = 500
)

// roundPolicy chooses the period of a node's rounds. The zero value is that of an idle node.
type roundPolicy struct {
	load   float64
	commit time.Duration
}

// roundSample is how a node has fared over one tick.
type roundSample struct {
	load    float64       // its overlapping writes, in multiples of the rate that makes it busy
	commit  time.Duration // the mean, or zero if none has ended
	pressed bool          // see [pressure]
}

// next returns the period, or zero for no rounds.
func (p *roundPolicy) next(s roundSample) time.Duration {
	if s.load > 0 { // A node that stalls counts few writes, and needs its rounds most just after.
		s.load = max(s.load, min(p.load, float64(2*longestRound/shortestRound))*3/4)
	}
	p.load, p.commit = s.load, cmp.Or(s.commit, p.commit)
	if xOldRounds == 0 && s.pressed && p.load > 0 {
		return pressedRoundFor(p.commit)
	}
	return roundFor(p.load, p.commit)
}

// busy reports whether the load alone calls for rounds.
func (p *roundPolicy) busy() bool { return p.load >= 1 }

// roundFor doubles the period with the load, but not beyond twice what a commit takes. So callers that wait for
// each answer cannot leave a fast node idle. Up to what a commit takes it doubles anyway: behind a backlog,
// turns come in fewer and larger writes, and the load seems to fall.
func roundFor(load float64, commit time.Duration) time.Duration {
	if load < 1 {
		return 0
	}
	period := shortestRound
	for ; period < longestRound && (load >= 2 && period <= commit || 2*period <= commit); load /= 2 {
		period *= 2
	}
	return period
}

// pressedRoundFor is the longest period that keeps to twice what a commit takes. The load is no guide on
// such a node: it counts writes against all of the cores, and they may be few, large, or on cores that are stolen.
func pressedRoundFor(commit time.Duration) time.Duration {
	if commit >= longestPressedRound { // no sooner, or the tick after each hiccup would lengthen the tail
		return longestPressedRound
	}
	period := shortestRound
	for period < longestRound && period <= commit {
		period *= 2
	}
	return period
}
