package checker

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// checkTimers replays each journal's timers. A firing must be that of the timer
// that is set at that moment, so a second firing and one of a cancelled or
// replaced timer fail alike. Nor may it pass an earlier one that was set before it came due. Earliness is judged by the host's own clock.
func checkTimers(x *index, v *Verdict) {
	for _, a := range x.actors {
		// A timer's wait ends when it fires, is cancelled or replaced, or the history ends.
		checkWait := func(set *Turn, untilMs int64) {
			v.Checked++
			if delay, late := x.lateByWallClock(v, max(set.Body.DueMs, set.TimeMs), untilMs, a.name); late {
				v.violate(a.name, "the timer set at position %d, due at %v, had not fired %v later", set.Position, x.offset(set.Body.DueMs), delay)
			}
		}
		pending := replayTimers(a.turns, func(set, end *Turn, all map[string]*Turn) {
			fired := end.Message == Deadline
			for _, name := range slices.Sorted(maps.Keys(all)) {
				if other := all[name]; fired && max(other.Body.DueMs, other.TimeMs) < end.Body.DueMs && other != set {
					v.violate(a.name, "turn %s passes the earlier timer that was set at position %d", show(end), other.Position)
				}
			}
			switch {
			case fired && (set == nil || set.Body != end.Body):
				v.violate(a.name, "turn %s fires a timer that had fired, was cancelled or replaced, or was never set", show(end))
			case fired && end.TimeMs < set.Body.DueMs:
				v.violate(a.name, "turn %s fires %d ms early by its host's clock", show(end), set.Body.DueMs-end.TimeMs)
			case set != nil:
				checkWait(set, end.TimeMs)
			}
		})
		for _, set := range pending {
			checkWait(set, x.Began.Add(a.final.At).UnixMilli())
		}
	}
}

// PendingTimers returns the turns that set the timers which a journal leaves waiting.
func PendingTimers(turns []Turn) []*Turn {
	return replayTimers(turns, func(_, _ *Turn, _ map[string]*Turn) {})
}

// replayTimers calls ended for each turn that fires, sets or cancels a timer,
// with the turn that set the timer of that name, if any, and those of all that are set. It returns those left set.
func replayTimers(turns []Turn, ended func(set, end *Turn, all map[string]*Turn)) []*Turn {
	timers := map[string]*Turn{}
	for i := range turns {
		t := &turns[i]
		if t.Outcome != api.Applied || t.Message != SetDeadline && t.Message != CancelDeadline && t.Message != Deadline {
			continue
		}
		ended(timers[t.Body.Name], t, timers)
		delete(timers, t.Body.Name)
		if t.Message == SetDeadline {
			timers[t.Body.Name] = t
		}
	}
	var pending []*Turn
	for _, name := range slices.Sorted(maps.Keys(timers)) {
		pending = append(pending, timers[name])
	}
	return pending
}
