package checker

import "time"

// StopWithin is how long a node may go on working after it lost the majority.
const StopWithin = 5 * time.Second

// checkMinority looks at each node from StopWithin after it was cut off until
// the heal. In that time it must neither serve a request nor host a turn.
func checkMinority(x *index, v *Verdict) {
	cuts := map[string][]Fault{}
	for _, f := range x.Faults {
		for _, node := range f.Minority {
			cuts[node] = append(cuts[node], f)
		}
	}
	stopped := func(node string, from, to time.Duration) bool {
		for _, f := range cuts[node] {
			if f.Start+StopWithin <= from && to < f.End {
				return true
			}
		}
		return false
	}
	checkRequest := func(e *Exchange) {
		if !stopped(e.Node, e.Call, e.Return) {
			return
		}
		v.Checked++
		if e.Served() {
			v.violate(e.Actor, "%s, in a minority for over %v, served %s", e.Node, StopWithin, show(e))
		}
	}
	for i := range x.Sends {
		checkRequest(&x.Sends[i].Exchange)
	}
	for i := range x.Reads {
		checkRequest(&x.Reads[i].Exchange)
	}
	for _, a := range x.actors {
		for _, t := range a.turns {
			// A turn's time is cut down to a whole millisecond.
			if at := x.offset(t.TimeMs); stopped(t.Node, at-x.ClockError, at+time.Millisecond+x.ClockError) {
				v.violate(a.name, "%s, in a minority for over %v, hosted position %d at %v", t.Node, StopWithin, t.Position, at)
			}
		}
	}
}
