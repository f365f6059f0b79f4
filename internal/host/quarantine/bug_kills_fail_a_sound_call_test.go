package quarantine

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Both children that a sound call is given are killed from outside while it runs.
func TestBugTwoKillsOfSandboxesFailASoundCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs atomic.Int32
		q := withKillableSandbox(t, func(kill func()) error {
			if runs.Add(1) <= 2 {
				kill()
			}
			return nil
		})
		q.learn(diedAt(call(1)))
		if err := q.Vet(t.Context(), call(1), 2*time.Second); err != nil {
			t.Errorf("a sound call has failed: %v", err)
		}
	})
}

// A sound handler that needs the node was busy at two crashes a week ago. The node restarts, and reads its history.
func TestBugRestartFailsABystanderOfOldCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := diedAt(call(1)), diedAt(call(2))
		first.Crashed, second.Crashed = true, true
		time.Sleep(7 * 24 * time.Hour)
		q := withKillableSandbox(t, func(func()) error { panic("nil map") })
		q.learn(first, second)
		if err := q.Vet(t.Context(), call(3), 2*time.Second); err != nil {
			t.Errorf("a sound call has failed: %v", err)
		}
	})
}

// Somebody kills all of a node's children, again and again for a minute.
func TestKillsOfAllSandboxesCostASoundCallOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, Launch: func() (sandbox.Process, error) {
			near, far := net.Pipe()
			go sandbox.Serve(far, handling(func(app.Input) error { time.Sleep(1500 * time.Millisecond); return nil }), nil)
			if age, every := time.Since(began), 1199*time.Millisecond; age < time.Minute {
				time.AfterFunc(every-age%every, func() { far.Close() })
			}
			return killable{piped{near}}, nil
		}})
		defer time.Sleep(time.Minute)
		defer q.Close()
		q.learn(diedAt(call(1)))
		if err := q.Vet(t.Context(), call(1), 2*time.Second); err != nil || len(q.Crashes()) > 0 {
			t.Errorf("a sound call has failed: %v", err)
		}
	})
}

// The kernel kills the child of a call that eats memory, every time, and no other.
func TestACallWhoseSandboxIsAlwaysKilledHasCrashed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs atomic.Int32
		q := withKillableSandbox(t, func(kill func()) error {
			runs.Add(1)
			kill()
			return nil
		})
		q.learn(diedAt(call(1)))
		if err := q.Vet(t.Context(), call(1), 2*time.Second); !sandbox.Is(err, sandbox.Crashed) || runs.Load() != 6 {
			t.Errorf("after %d runs: %v", runs.Load(), err)
		}
		if time.Sleep(recently / 2); inNode(t, q, call(2)) {
			t.Error("its code is back in the node")
		}
	})
}
