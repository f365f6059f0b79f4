package host

import (
	"sync"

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
	lap, seen int // how many of the type the first scan has come to, in which of its laps
}

func fireTimers(sh *shard) {
	q := &timerQueues{firing: newFiring(sh.timers)}
	f := q.firing
	f.begin = func(timer journal.Firing, ended func()) {
		f.deliver(timer, &job{kind: timerJob, timer: timer.Name, setAt: timer.SetAt}, func(error) { ended() })
	}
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
	late, pace := &lateTimers{timers: newTimers(f.shard, journal.Timers)}, newScanPace(f.Queue, "late timers of "+typ)
	late.untilMs = 0
	q.late.Store(typ, late)
	f.catchingUp.Go(func() {
		late.watch(func(timer journal.Firing) {
			if timer.Actor.Type == typ {
				f.due(timer, pace)
			} else {
				pace.passing.Step()
			}
		})
	})
	return late
}

func (q *timerQueues) due(timer journal.Firing) {
	f, late := q.firing, q.lateOf(timer)
	if late.lap != f.laps {
		late.lap, late.seen = f.laps, 0
	}
	if late.seen++; late.seen <= lapTimers && q.fireEarlier(timer, late) {
		f.due(timer, f.pace)
	} else {
		late.takeOn(timer)
		f.pace.passing.Step()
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
