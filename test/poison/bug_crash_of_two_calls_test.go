package poison_test

// Some fatal bugs take two calls at once, as Go's "concurrent map writes" does. Such a handler crashes
// the shared worker, and each call then passes alone. It must stay out of the node all the same.

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type quoted struct{ Quotes int }

type quote struct{}

func (quote) Apply(t *actor.Turn[quoted]) error { t.State.Quotes++; return nil }

// makeRacy has a handler end its process if two of its runs overlap there, as one does that writes to a
// global map without a lock. A simulated process is known by its source of randomness.
func makeRacy(handler *app.Handler, processes *sync.Map) {
	run := handler.Run
	handler.Run = func(in app.Input) (app.Output, error) {
		counter, _ := processes.LoadOrStore(in.Rand, new(atomic.Int32))
		writers := counter.(*atomic.Int32)
		defer writers.Add(-1)
		if writers.Add(1) > 1 {
			fatal.Die()
		}
		time.Sleep(time.Millisecond)
		return run(in)
	}
}

func TestBugCrashOfTwoCalls(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("quoted", actor.On[quote]("quote"))}, func(t *testing.T, c *memcluster.Cluster) {
		var processes sync.Map
		for range 3 {
			makeRacy(c.Add().Config.Types["quoted"].Handlers["quote"], &processes)
		}
		c.Mortal = true
		c.Found(3, `"shards": 1`)

		// Two clients each send one message a second, to actors of their own.
		const minutes = 5
		var clients sync.WaitGroup
		defer clients.Wait()
		clients.Go(func() {
			for second := range minutes * 60 {
				for _, key := range []string{"a", "b"} {
					clients.Go(func() {
						request, _ := http.NewRequest(http.MethodPost, c.Nodes[second%3].URL+"/v1/actors/quoted/"+key+"/quote", strings.NewReader("{}"))
						request.Header.Set("Idempotency-Key", fmt.Sprint(second))
						if response, err := c.HTTP.Do(request); err == nil {
							response.Body.Close()
						}
					})
				}
				time.Sleep(time.Second)
			}
		})
		var deaths []int
		for range minutes {
			deaths = append(deaths, c.Supervise(time.Minute))
		}
		if deaths[minutes-2]+deaths[minutes-1] > 0 {
			t.Errorf("one handler's bug never stops killing nodes; the deaths in each minute were %v", deaths)
		}
	})
}
