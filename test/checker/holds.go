package checker

import (
	"slices"
	"time"
)

// Hold is one time that an operator held the calls to the payment provider, and released them.
// The holds of a history do not overlap.
type Hold struct {
	Hold    Command `json:"hold"`
	Release Command `json:"release"`
}

// Command is the attempts of an operator's request. The last one, and no other, was acknowledged.
type Command []Request

// Request is one request of an operator to one node.
type Request struct {
	Node   string        `json:"node"`
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
}

// span runs from the first request to the acknowledgement.
func (c Command) span() span {
	if len(c) == 0 {
		return span{}
	}
	return span{c[0].Call, c[len(c)-1].Return}
}

// checkHolds bounds both ends of each hold. The calls' clock stops meanwhile, so a slow end would hide late calls.
func checkHolds(x *index, v *Verdict) {
	check := func(name string, c Command) {
		if wait := x.unexcusedApartFrom(c.span(), x.misdirected(c)); wait > ResumeWithin {
			v.violate("service/payments", "the %s took %v that no fault excuses: %s", name, wait, show(c))
		}
	}
	for _, h := range x.Holds {
		check("hold", h.Hold)
		check("release", h.Release)
	}
}

// misdirected returns the times for which a command waited in vain on a node that a fault had struck.
// The operator picks nodes at random, so it may spend any number of time-outs on one that is off.
func (x *index) misdirected(c Command) []span {
	var spans []span
	for _, a := range c[:max(len(c)-1, 0)] {
		struck := func(f Fault) bool {
			return f.Start < a.Return && a.Call < f.End && slices.Contains(f.Nodes, a.Node)
		}
		if slices.ContainsFunc(x.Faults, struck) {
			spans = append(spans, span{a.Call, a.Return})
		}
	}
	return spans
}

// held returns the times for which calls may have been held: from each first request to the acknowledged release.
func (x *index) held() []span {
	var spans []span
	for _, h := range x.Holds {
		spans = append(spans, span{h.Hold.span().from, h.Release.span().to})
	}
	return spans
}

// unexcusedApartFrom is [index.unexcused] on a clock that stops during some pauses, which must not overlap.
// A pause does not reset the clock as a fault does: frequent ones would then excuse any wait.
func (x *index) unexcusedApartFrom(wait span, pauses []span, actors ...string) time.Duration {
	var longest time.Duration
	for _, part := range x.unexcusedParts(wait.from, wait.to, actors) {
		length := part.length()
		for _, p := range pauses {
			length -= span{max(part.from, p.from), min(part.to, p.to)}.length()
		}
		longest = max(longest, length)
	}
	return longest
}
