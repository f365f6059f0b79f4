package env

import (
	"errors"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestEveryThreadGetsTheTimerSlack(t *testing.T) {
	slack := func() time.Duration {
		ns, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
		return time.Duration(ns)
	}
	want := slack()
	if err := RelaxTimers(manyCores); err != nil || slack() != want {
		t.Errorf("with many cores the slack went from %v to %v (%v)", want, slack(), err)
	}
	if want == kernelSlack {
		want = timerSlack
	}
	var began, ended sync.WaitGroup
	relaxed := make(chan error, 4)
	for range cap(relaxed) {
		began.Add(1)
		ended.Go(func() {
			runtime.LockOSThread()
			began.Done()
			if <-relaxed == nil && slack() != want {
				t.Errorf("a thread has a slack of %v, want %v", slack(), want)
			}
		})
	}
	began.Wait()
	err := RelaxTimers(1)
	for range cap(relaxed) {
		relaxed <- err
	}
	if ended.Wait(); err != nil && !errors.Is(err, syscall.ENOTSUP) { // which is with cgo
		t.Error(err)
	}
}
