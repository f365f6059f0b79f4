package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A sound handler waits for work that only a node starts. One of its calls was running at two kills from outside.
func TestBugTwoKillsBarAHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(func()) sandbox.Program {
			return handling(func(app.Input) error { time.Sleep(30 * time.Second); return nil })
		})
		q.learn(diedAt(call(1)), diedAt(call(1)))
		inNode(t, q, call(1))
		inNode(t, q, call(2)) // begins the probation
		time.Sleep(recently / 2)
		if err := q.Vet(t.Context(), call(3), 2*time.Second); err != nil {
			t.Errorf("half an hour after the kills, a new message fails: %v", err)
		}
	})
}
