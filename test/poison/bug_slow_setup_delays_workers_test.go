//go:build openbugs

package poison_test

import (
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

type pipedWorker struct{ net.Conn }

func (p pipedWorker) Kill()               { p.Close() }
func (pipedWorker) Wait() *invoke.Failure { return goworker.Crash("signal: killed", "") }

// After a kill a lone node uses a worker, whose set-up takes 20 s.
func TestBugSlowSetupDelaysWorkers(t *testing.T) {
	play(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		w.Mortal, n.Config.GoWorker = false, func() (goworker.Process, error) {
			near, far := net.Pipe()
			time.AfterFunc(20*time.Second, func() { goworker.Serve(far, invoke.Program{Types: n.Config.Types}, nil) })
			return pipedWorker{near}, nil
		}
		n.Kill()
		n.Start()
		began := time.Now()
		if w.want(200, "")(w.send("a", "1", Do{})); time.Since(began) > 15*time.Second {
			t.Errorf("actors have resumed after %v", time.Since(began))
		}
	})
}
