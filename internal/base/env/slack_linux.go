package env

import (
	"syscall"
	"time"
)

const (
	kernelSlack = 50 * time.Microsecond
	// timerSlack is no coarser than Go's own timers are, in a process that waits for its sockets.
	timerSlack = time.Millisecond
	// A thread that looks for work sleeps for 3 µs before it steals a goroutine that was just woken, and
	// meanwhile Go starts no other. With slack, a burst may therefore gain only a core a millisecond.
	// From manyCores up that was measured to cost a busy node more in its tail than it saves.
	manyCores = 8
)

// RelaxTimers lets the kernel end this process's sleeps up to a millisecond late, unless it has many
// cores, or whoever started it has chosen a timer slack. Threads that begin later inherit that.
//
// Whenever an idle Go process has something to do, its monitor thread wakes too, and then looks
// every 20 µs. On a lightly loaded node that was a quarter of all processor time.
//
// It fails in a program built with cgo, where Go cannot reach every thread.
func RelaxTimers(cores int) error {
	if cores >= manyCores {
		return nil
	}
	slack, _, errno := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
	if errno == 0 && time.Duration(slack) == kernelSlack {
		_, _, errno = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	}
	if errno != 0 {
		return errno
	}
	return nil
}
