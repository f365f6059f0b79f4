package frozen

import (
	"reflect"
	"slices"
)

// areDerived reports whether some members that a type has no field for, and has written differently, hold nothing of its value.
func (p *probe) areDerived(members []path) bool {
	if p.verdicts.stand(p.typ, members) {
		return true
	}
	before := p.bytes
	surplus := p.stamp.areSurplus(members)
	derived := (surplus || p.size > largeValue) && p.ignoresSamples(members, surplus) || !p.notices(members) && !p.blind && !p.carries(members)
	p.verdicts.note(p.typ, members, derived, p.bytes-before)
	return derived
}

// largeValue is a size at which to probe all of a value at once, many times over, might outlast a turn.
const largeValue = 256 << 10

// ignoresSamples probes the first of the members that have each pattern, in as little JSON as will do. One that
// is surplus holds no field, but it may still be read, as the version of a format is.
func (p *probe) ignoresSamples(members []path, surplus bool) bool {
	tried := map[string]bool{}
	return !slices.ContainsFunc(members, func(m path) bool {
		class := patternOf(p.given, m)
		if surplus { // the keys of a small map are known for what they are
			class = p.stamp.classOf(m)
		}
		if tried[class] {
			return false
		}
		tried[class] = true
		small, at := p.narrowed(m)
		return len(tried) > fewMembers || !small.reads() || small.notices([]path{at}) || small.blind || !surplus && small.heedsItsOwn([]path{at}, false)
	})
}

// verdicts are those of [probe.areDerived] in one stored value. The elements of a list may be of different kinds, so each is probed
// while the work allows. Beyond that the earlier ones stand for the rest, or a long list could be saved and never read.
type verdicts struct {
	derived map[verdict]bool
	work    int
}

type verdict struct {
	in      reflect.Type
	pattern spot
}

const (
	verdictWork = 512 << 10
	// probeOverhead is what it costs to probe the smallest value, in bytes that would take as long.
	probeOverhead = 1 << 10
)

func (v *verdicts) stand(t reflect.Type, members []path) bool {
	return v.work > verdictWork && !slices.ContainsFunc(members, func(m path) bool { return !v.derived[verdict{t, m.pattern()}] })
}

func (v *verdicts) note(t reflect.Type, members []path, derived bool, work int) {
	if v.derived == nil {
		v.derived = map[verdict]bool{}
	}
	v.work += work + probeOverhead
	for _, m := range members {
		v.derived[verdict{t, m.pattern()}] = derived
	}
}
