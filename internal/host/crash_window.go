package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// minCrashWindow is as many as a pool of workers repeats at a time after a crash.
const minCrashWindow = 2

// crashWindow limits how many messages that were parked for a crash a node retries at once. Each that crashes again costs
// a start of the program, so a crowd of them would queue in that pool, each in a turn for which its actor's sound
// messages wait. Here they hold up nothing. Like TCP's slow start, the window grows with each retry that does not
// crash, so that it doubles in each round after a fix.
type crashWindow struct {
	mu      sync.Mutex
	waiting []chan struct{} // the oldest first; no more than there are actors that are retrying
	running int
	earned  int // places beyond the minimum
}

// enter waits for a place, and reports false if ctx ends first. Otherwise the caller must leave.
func (w *crashWindow) enter(ctx context.Context) bool {
	admitted := make(chan struct{})
	w.mu.Lock()
	w.waiting = append(w.waiting, admitted)
	w.admit()
	w.mu.Unlock()
	select {
	case <-admitted:
		return true
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.Index(w.waiting, admitted); i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
	} else {
		w.running--
		w.admit()
	}
	return false
}

// mailboxPatience is how long a retry keeps its place while it waits behind its actor's other messages.
const mailboxPatience = 250 * time.Millisecond

// holdFor keeps a place that has been entered, unless its retry is slow to begin: a busy actor must not hold up
// the others. That retry then runs without one. It returns what to call in place of leave.
func (w *crashWindow) holdFor(begun *atomic.Bool) (leave func(harmless bool)) {
	var once sync.Once
	late := time.AfterFunc(mailboxPatience, func() {
		if !begun.Load() {
			once.Do(func() {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.running--
				w.admit()
			})
		}
	})
	return func(harmless bool) {
		late.Stop()
		once.Do(func() { w.leave(harmless) })
	}
}

// leave is told whether the retry has ended, and without a crash.
func (w *crashWindow) leave(harmless bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running--
	if w.earned++; !harmless || w.running+len(w.waiting) == 0 {
		w.earned = 0
	}
	w.admit()
}

func (w *crashWindow) admit() {
	for ; len(w.waiting) > 0 && w.running < minCrashWindow+w.earned; w.running++ {
		close(w.waiting[0])
		w.waiting = w.waiting[1:]
	}
}
