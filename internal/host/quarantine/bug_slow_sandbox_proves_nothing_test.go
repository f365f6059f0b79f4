package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A call's hosts were killed for their memory. On starved processors its sandbox is stopped before it can crash.
// One death is no proof, since a sound call that waits for something that only a node starts would look the same.
func TestBugSlowSandboxProvesNothing(t *testing.T) {
	for deaths := 1; deaths <= 3; deaths++ {
		synctest.Test(t, func(t *testing.T) {
			q := withSandbox(t, func(crash func()) sandbox.Program {
				return handling(func(in app.Input) error {
					if in.Body != nil {
						time.Sleep(30 * time.Second)
						crash()
					}
					return nil
				})
			})
			culprit := call(1)
			culprit.Input.Body = []byte("deadly")
			for range deaths {
				q.learn(diedAt(culprit))
			}
			if err := q.Vet(t.Context(), culprit, 2*time.Second); !sandbox.Is(err, sandbox.Overran) {
				t.Fatalf("after %d deaths: %v", deaths, err)
			}
			pastProbation := func() bool {
				inNode(t, q, call(2))
				time.Sleep(2 * probation)
				return unrehearsed(t, q, call(3))
			}
			if trusted := pastProbation(); trusted != (deaths == 1) {
				t.Errorf("after %d deaths, that the handler's next message goes straight to the node is %v", deaths, trusted)
			}

			// Further tries of the culprit do not prolong that.
			for range 8 {
				time.Sleep(10 * time.Minute)
				inNode(t, q, culprit)
			}
			if !pastProbation() {
				t.Errorf("after %d deaths, the handler does not return to the node", deaths)
			}
		})
	}
}
