package sandbox

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// cramped is a child that takes 2 s to start, and has memory for four calls at once. Its calls may also leak.
type cramped struct{ net.Conn }

func (c cramped) Kill() { c.Close() }

func (c cramped) Wait() *Failure {
	return Crash("exit status 2", "fatal error: out of memory: over the sandbox's 64 MiB\n")
}

func crampedPool(t *testing.T, leak bool) (_ *Pool, crashes, strays *atomic.Int32) {
	crashes, strays = new(atomic.Int32), new(atomic.Int32)
	pool := NewPool(func() (Process, error) {
		near, far := net.Pipe()
		var running atomic.Int32
		h := &app.Handler{Run: func(app.Input) (app.Output, error) {
			defer running.Add(-1)
			running.Add(1)
			if time.Sleep(10 * time.Millisecond); running.Load() > 4 {
				far.Close()
			} else if leak {
				time.AfterFunc(3*time.Second, func() { far.Close() })
			}
			time.Sleep(10 * time.Millisecond)
			return app.Output{}, nil
		}}
		hoard := &app.Handler{Run: func(app.Input) (app.Output, error) {
			time.Sleep(time.Millisecond)
			return app.Output{}, far.Close()
		}}
		nap := program.Types["t"].Handlers["nap"]
		time.AfterFunc(2*time.Second, func() {
			Serve(far, Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{"render": h, "hoard": hoard, "nap": nap}}}}, nil)
		})
		return cramped{near}, nil
	})
	pool.Crashed = func([]Code, *Failure) { crashes.Add(1) }
	pool.Unexplained = func([]Code, time.Duration, bool) { strays.Add(1) }
	t.Cleanup(func() {
		pool.Close()
		time.Sleep(time.Minute)
	})
	return pool, crashes, strays
}

// trickle makes 20 calls a second, for a minute.
func trickle(t *testing.T, pool *Pool) {
	var calls sync.WaitGroup
	for range 1200 {
		calls.Go(func() {
			if err := pool.Run(t.Context(), handler("render"), 10*time.Second); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(50 * time.Millisecond)
	}
	calls.Wait()
}

func TestOneHungryCallLeavesTheOthersTheirPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, _, _ := crampedPool(t, false)
		together := func(messages ...string) time.Duration {
			var calls sync.WaitGroup
			began := time.Now()
			for _, message := range messages {
				calls.Go(func() {
					if err := pool.Run(t.Context(), handler(message), 10*time.Second); Is(err, Crashed) != (message == "hoard") {
						t.Errorf("%s: %v", message, err)
					}
				})
			}
			calls.Wait()
			return time.Since(began)
		}
		together("nap", "hoard")
		if took := together(slices.Repeat([]string{"nap"}, 100)...); took > 3*time.Second {
			t.Errorf("100 calls that sleep have taken %v", took)
		}
	})
}

func TestALeakIsFoundThoughItsCallsComeInCrowds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, _, strays := crampedPool(t, true)
		if trickle(t, pool); strays.Load() == 0 {
			t.Error("no crash is held against the code")
		}
	})
}

func TestSoundCallsStopPassingTheLimitTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, crashes, _ := crampedPool(t, false)
		for range 10 {
			var calls sync.WaitGroup
			for range 12 {
				calls.Go(func() {
					if err := pool.Run(t.Context(), handler("render"), 100*time.Millisecond); err != nil {
						t.Error(err)
					}
				})
			}
			calls.Wait()
		}
		if crashes.Load() > 1 {
			t.Errorf("ten crowds of sound calls have crashed %d children", crashes.Load())
		}
	})
}

func TestALeakIsPutDownToACrowdOnlyAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, _, _ := crampedPool(t, true)
		var excused, proven atomic.Int32
		pool.Unexplained = func(_ []Code, _ time.Duration, crowded bool) {
			if crowded {
				excused.Add(1)
			} else {
				proven.Add(1)
			}
		}
		if trickle(t, pool); excused.Load() == 0 || proven.Load() == 0 {
			t.Errorf("%d crashes are put down to a crowd, and %d are not", excused.Load(), proven.Load())
		}
	})
}
