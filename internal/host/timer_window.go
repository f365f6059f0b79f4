package host

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
)

// maxTimersWaiting is twice the reads that may be under way, so that a device is kept busy.
const maxTimersWaiting = 64

// unsavedTimersPerCore is about what a node saves in 5 ms.
const unsavedTimersPerCore = 48

// timerWindow keeps a burst of one type's timers on the disk while enough of them wait for a read, or for a place to run.
//
// The admission queue cannot see those waits. They leave a processor idle, so it would let out more, until tens of
// thousands stood in the lines that sends must join too. What waits for its own actor is not counted, since that delays no other.
//
// A nil window counts nothing.
type timerWindow struct {
	memory  *admission.Budget // at which the scans wait
	waiting atomic.Int32
}

// windowOf is nil unless the job is a timer's.
func (a *activation) windowOf(j *job) *timerWindow {
	if j.kind != timerJob {
		return nil
	}
	return a.shard.timerWindows[a.typ.Name]
}

func (w *timerWindow) enter() {
	if w != nil {
		w.waiting.Add(1)
	}
}

func (w *timerWindow) leave() {
	if w != nil && w.waiting.Add(-1) == maxTimersWaiting-1 {
		w.memory.Wake()
	}
}

// awaitTimerRoom holds the scan of a type's burst until its window has room, or the session has ended. It also
// keeps the shard's unsaved timers few, since a send waits for the commits of all the turns before its own.
func (sh *shard) awaitTimerRoom(typ string) {
	w := sh.timerWindows[typ]
	sh.Memory.Await(sh.session.Context(), func() bool {
		share := max(sh.unsavedTimersLimit/max(len(*sh.shards.Load()), 1), batchJobs/4)
		return (w == nil || w.waiting.Load() < maxTimersWaiting) && sh.unsavedTimers.Load() < int64(share)
	})
}
