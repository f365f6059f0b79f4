package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Each message gets its host killed for its memory. The next host knows of that, and its starved sandbox is stopped before it can crash.
func TestBugEachMessageKillsOneNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(crash func()) sandbox.Program {
			return handling(func(app.Input) error {
				time.Sleep(30 * time.Second)
				crash()
				return nil
			})
		})
		deaths := 0
		for number := range uint64(40) {
			for c := call(number); inNode(t, q, c); deaths++ {
				q.learn(diedAt(c))
			}
			time.Sleep(time.Minute)
		}
		if deaths > 3 {
			t.Errorf("within an hour one handler has killed %d nodes", deaths)
		}
	})
}
