package checker

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// ResumeWithin is how long a fault may hold up an actor, a timer or a charge.
const ResumeWithin = 15 * time.Second

// checkResumption times each message from its first attempt to its first
// answer. That includes what the client spent on dead nodes and on backing off,
// so the check errs against the system. Only messages that met a fault count as
// checked, though a long wait without one is a violation all the same.
func checkResumption(x *index, v *Verdict) {
	for _, a := range slices.Concat(x.actors, x.missing) {
		for _, m := range a.messages {
			if len(m.attempts) == 0 {
				continue
			}
			from, to := m.waited()
			if slices.ContainsFunc(x.Faults, func(f Fault) bool { return f.Start <= to && from <= f.End+ResumeWithin }) {
				v.Checked++
			}
			wait := x.unexcused(from, to, a.name)
			v.WorstMs = max(v.WorstMs, wait.Milliseconds())
			if wait > ResumeWithin {
				v.violate(a.name, "%q waited from %v to %v, over %d attempts; no fault excuses %v of that", m.id, from, to, len(m.attempts), wait)
			}
		}
	}
}

// waited returns when the message was first sent, and when it was first served
// or else given up.
func (m *message) waited() (from, to time.Duration) {
	from, served := never, never
	for _, s := range m.attempts {
		from, to = min(from, s.Call), max(to, s.Return)
		if s.Served() {
			served = min(served, s.Return)
		}
	}
	return from, min(to, served)
}

// span is a stretch of the history's time. It is empty if it ends before it begins.
type span struct{ from, to time.Duration }

func (s span) length() time.Duration { return max(s.to-s.from, 0) }

// unexcused returns the longest part of a wait during which no fault began and
// no outage was in force. The heal of any other fault does not restart the
// clock: the actor should have resumed without it.
//
// The actors are all those that the awaited work needs. If there are none, it needs the whole cluster.
func (x *index) unexcused(from, to time.Duration, actors ...string) time.Duration {
	var longest time.Duration
	for _, part := range x.unexcusedParts(from, to, actors) {
		longest = max(longest, part.length())
	}
	return longest
}

// unexcusedParts returns all such parts.
func (x *index) unexcusedParts(from, to time.Duration, actors []string) []span {
	var excuses [][2]time.Duration
	for _, f := range x.Faults {
		until := f.Start
		if f.Outage {
			until = f.End
		}
		if f.Start < to && from < until && !f.spares(actors) {
			excuses = append(excuses, [2]time.Duration{f.Start, until})
		}
	}
	slices.SortFunc(excuses, func(p, q [2]time.Duration) int { return slices.Compare(p[:], q[:]) })
	var parts []span
	for _, e := range excuses {
		parts = append(parts, span{from, e[0]})
		from = max(from, e[1])
	}
	return append(parts, span{from, to})
}

// spares reports whether there are some actors, and all are among those that the fault spared.
func (f *Fault) spares(actors []string) bool {
	for _, name := range actors {
		a, _ := ident.ParseActor(name) // one that no node would accept has a slice all the same
		if !slices.ContainsFunc(f.Spared, func(r ident.Range) bool { return r.Contains(a.Slice()) }) {
			return false
		}
	}
	return len(actors) > 0
}

// lateByWallClock measures a wait between two readings of nodes' clocks, giving
// the system the benefit of their error, and notes it in the verdict.
func (x *index) lateByWallClock(v *Verdict, fromMs, toMs int64, actors ...string) (wait time.Duration, late bool) {
	wait = x.unexcused(x.offset(fromMs)+x.ClockError, x.offset(toMs)-x.ClockError, actors...)
	v.WorstMs = max(v.WorstMs, wait.Milliseconds())
	return wait, wait > ResumeWithin
}
