package quarantine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Each child repeats the program's set-up, so their number must not grow with that of the providers.
func TestBugEachProviderStartsASandboxAfterAKill(t *testing.T) {
	for kills, most := range map[int]int32{1: 1, 2: 3} {
		synctest.Test(t, func(t *testing.T) {
			services, sound := app.Services{}, slowServices(5 * time.Second)(nil).Services["port"]
			var running []*Call
			for number := range uint64(12) {
				name := fmt.Sprint("carrier", number)
				services[name], running = sound, append(running, callTo(name, number))
			}
			var children atomic.Int32
			q := withSandbox(t, func(func()) sandbox.Program {
				children.Add(1)
				return sandbox.Program{Services: services}
			})
			for range kills {
				q.learn(diedAt(running...))
			}
			var calls sync.WaitGroup
			for _, c := range running {
				calls.Go(func() {
					if err := q.Vet(t.Context(), c, time.Minute); err != nil {
						t.Errorf("after %d kills, a sound call got %v", kills, err)
					}
				})
			}
			calls.Wait()
			if started := children.Load(); started == 0 || started > most {
				t.Errorf("after %d kills, %d sandboxes were started", kills, started)
			}
		})
	}
}
