package wake

import "runtime"

// laps lets a goroutine that was preempted before its system call make that, return from it, and say so.
const laps = 3

// Blocked tells a goroutine that is stuck in a system call from one that only waits for a processor. One whose
// call has returned joins the back of Go's run queue. So the caller goes round that queue behind it, and
// reports whether waiting, which must be about the same calls each time, is still true then.
// With a processor to spare that takes no time, and without one it delays the verdict but never hides it.
func Blocked(waiting func() bool) bool {
	for range laps {
		if !waiting() {
			return false
		}
		runtime.Gosched()
	}
	return waiting()
}
