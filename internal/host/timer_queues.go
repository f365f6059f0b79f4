package host

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// lapTimers is how many timers of one type a lap of the scan fires itself.
const lapTimers = 64

// timerQueues keeps a burst of timers, or many that fail, from delaying the others.
//
// One scan follows the clock. It fires the first few timers of each type in a lap, and leaves the rest on
// the disk, to that type's [lateTimers]. So a lap takes about as long as reading does, and then sees what has
// come due since. Each type's late timers have a flow of their own in the admission queue, beside that of the scan.
type timerQueues struct {
	firing *firing
	late   sync.Map // of *lateTimers, by type; only the scan adds any
}

// lateTimers is a second scan of the agenda, for one type's timers that were left over or have failed.
type lateTimers struct {
	*timers
	// What the first scan has come to, of the type, in its present lap.
	lap, seen int
	times     []int64 // of the timers beyond the first few
}

// fewSoFar reports whether the first scan may fire a timer in a lap. A burst is often for one instant,
// such as midnight, so a timer for any other gets a second chance.
func (l *lateTimers) fewSoFar(lap int, dueMs int64) bool {
	if l.lap != lap {
		l.lap, l.seen, l.times = lap, 0, l.times[:0]
	}
	if l.seen++; l.seen <= lapTimers {
		return true
	} else if len(l.times) == lapTimers || slices.Contains(l.times, dueMs) {
		return false
	}
	l.times = append(l.times, dueMs)
	return true
}

func fireTimers(sh *shard) {
	q := &timerQueues{firing: newFiring(sh.timers)}
	f := q.firing
	f.begin = func(timer journal.Firing, ended func()) { f.fireTimer(timer, false, ended) }
	f.retry = func(timer journal.Firing) { q.lateOf(timer).fail(timer) }
	if sh.session.FirstDue(f.expect) == nil {
		f.watch(q.due)
		f.catchingUp.Wait()
	}
}

func (q *timerQueues) lateOf(timer journal.Firing) *lateTimers {
	f, typ := q.firing, timer.Actor.Type
	if late, ok := q.late.Load(typ); ok {
		return late.(*lateTimers)
	}
	late := &lateTimers{timers: newTimers(f.shard, journal.Timers)}
	pace := &admission.Puller{Queue: f.Queue, Kind: "late timers of " + typ}
	late.untilMs = 0
	q.late.Store(typ, late)
	f.catchingUp.Go(func() {
		late.watch(func(timer journal.Firing) {
			if timer.Actor.Type == typ {
				f.awaitTimerRoom(typ)
				f.due(timer, pace)
			} else {
				pace.Skip(f.session.Context())
			}
		})
	})
	return late
}

func (q *timerQueues) due(timer journal.Firing) {
	f, late := q.firing, q.lateOf(timer)
	if late.fewSoFar(f.laps, timer.DueMs) && q.fireEarlier(timer, late) {
		f.due(timer, f.pace)
	} else {
		late.takeOn(timer)
		f.pace.Skip(f.session.Context())
	}
}

// fireEarlier keeps an actor's timers in order, by firing those that are late before one that is not.
// It reports false if the actor has too many to look through.
func (q *timerQueues) fireEarlier(timer journal.Firing, late *lateTimers) bool {
	f, fromMs := q.firing, late.awaitsFrom(timer.Actor.Slice())
	if fromMs > timer.DueMs {
		return true
	}
	earlier, all := f.session.DueBefore(timer, fromMs)
	for _, e := range earlier {
		f.due(e, f.pace)
	}
	return all
}
