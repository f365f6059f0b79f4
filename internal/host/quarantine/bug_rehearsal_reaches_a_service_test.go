//go:build openbugs

package quarantine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// One call was running at two kills, both times before its request had left.
func TestBugRehearsalReachesAService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(func()) sandbox.Program {
			return sandbox.Program{Services: app.Services{"bank": {Timeout: time.Second, Try: func(ctx context.Context, _ string, _ []byte) (app.Result, error) {
				if ctx.Err() == nil {
					t.Error("the service has had a request from a sandbox")
				}
				return app.Result{}, ctx.Err()
			}}}}
		})
		pay := call(1)
		pay.Code = sandbox.Code{Role: sandbox.Provider, Name: "bank"}
		q.learn(diedAt(pay), diedAt(pay))
		inNode(t, q, pay)
	})
}
