package quarantine

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

type killable struct{ piped }

func (killable) Wait() *sandbox.Failure { return sandbox.Crash("signal: killed", "") }

// withKillableSandbox has children that end only by SIGKILL.
func withKillableSandbox(t *testing.T, run func(kill func()) error) *Quarantine {
	q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, Launch: func() (sandbox.Process, error) {
		near, far := net.Pipe()
		go sandbox.Serve(far, handling(func(app.Input) error { return run(func() { far.Close() }) }), nil)
		return killable{piped{near}}, nil
	}})
	t.Cleanup(func() {
		q.Close()
		time.Sleep(time.Minute)
	})
	return q
}

// A sound handler needs what only the node sets up. It was running at a kill of the node, and then its sandbox is killed too.
func TestBugKilledSandboxIsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withKillableSandbox(t, func(kill func()) error {
			time.AfterFunc(100*time.Millisecond, kill)
			panic("nil map")
		})
		q.learn(diedAt(call(1)))
		for number := range uint64(10) {
			if !inNode(t, q, call(number+1)) {
				t.Fatalf("after %d kills of its sandbox, a failure there is final", number)
			}
			time.Sleep(3 * time.Second)
		}
	})
}

// The kernel's kill for memory looks like any other, so code stays out of the node while that goes on.
// The first call cannot be told from a sound one that was busy at two kills, and has run by the time that its sandbox ends.
func TestCodeStaysInASandboxThatKeepsBeingKilled(t *testing.T) {
	for _, every := range []time.Duration{3 * time.Second, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			q := withKillableSandbox(t, func(kill func()) error {
				time.AfterFunc(100*time.Millisecond, kill)
				return nil
			})
			q.learn(diedAt(call(1)), diedAt(call(2)))
			for number := range uint64(30) {
				if inNode(t, q, call(number+3)) && number > 0 {
					t.Fatalf("with a call every %v, call %d ran in the node", every, number)
				}
				time.Sleep(every)
			}
		})
	}
}
