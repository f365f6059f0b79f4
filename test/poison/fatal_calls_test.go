package poison_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Some fatal bugs take two calls at once, as Go's "concurrent map writes" does. Such a handler crashes
// the shared worker, and each call then passes alone. It must stay out of the node all the same.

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

// withSilentService parks a call of each of these boxes, and goes on once a retry has reached a service that never answers.
// The story is given the number of requests that the service has had.
func withSilentService(t *testing.T, keys string, story func(t *testing.T, w world, requests *atomic.Int32)) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		var requests atomic.Int32
		services, err := actor.Services(Outside.Provide(func(ctx context.Context, _ string, _ Bug) (string, error) {
			if time.Now().Before(mendedAt) {
				fatal.Die()
			}
			requests.Add(1)
			<-ctx.Done()
			return "", ctx.Err()
		}, actor.Limits{Concurrency: 1, Timeout: time.Second}))
		c.Must(err)
		c.Add().Config.Services = services
		c.Mortal = true
		c.Found(1, `"replicas": 1`, `"shards": 1`)
		w := world{c, t}
		for i, key := range keys {
			if i > 0 { // or the provider would be held for its crashes
				w.restartAs(0)
			}
			w.supervising(5*time.Second, func() { w.send(string(key), "1", Later{By: "call"}) })
		}
		time.Sleep(time.Until(mendedAt))
		w.Must(w.Nodes[0].Stop())
		w.Nodes[0].Config.Executable++
		w.Nodes[0].Start()
		for end := time.Now().Add(10 * time.Minute); requests.Load() == 0; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("the call is not tried again")
			}
		}
		story(t, w, &requests)
	})
}

func TestBugRetryOfParkedCallStopsItsActor(t *testing.T) {
	withSilentService(t, "a", func(t *testing.T, w world, _ *atomic.Int32) {
		began := time.Now()
		w.want(200, "")(w.send("a", "2", Do{}))
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("a sound message has waited %v for the service", waited)
		}
		time.Sleep(time.Minute)
		if parked := w.parked(); len(parked) != 1 || parked[0].Tries != 2 {
			t.Errorf("after a retry that failed, these are parked: %+v", parked)
		}
	})
}

func TestNoAttemptFollowsTheSkipOfAParkedCall(t *testing.T) {
	withSilentService(t, "a", func(t *testing.T, w world, requests *atomic.Int32) {
		m := w.parked()[0]
		w.want(200, "{}")(w.post("/v1/parked/skip", "", api.Unpark{Actor: m.Actor, ID: m.ID}))
		before := requests.Load()
		time.Sleep(time.Minute)
		if after := requests.Load(); after != before || len(w.parked()) > 0 {
			t.Errorf("%d requests came after the skip, and these are parked: %+v", after-before, w.parked())
		}
	})
}

func TestParkedCallsThatWaitForSlotsHoldUpNoSkip(t *testing.T) {
	withSilentService(t, "abcdefghij", func(t *testing.T, w world, _ *atomic.Int32) {
		parked, began := w.parked(), time.Now()
		var skips sync.WaitGroup
		for _, m := range parked {
			skips.Go(func() {
				w.want(200, "{}")(w.post("/v1/parked/skip", "", api.Unpark{Actor: m.Actor, ID: m.ID}))
			})
		}
		if skips.Wait(); len(parked) != 10 || time.Since(began) > 4*time.Second {
			t.Errorf("to skip %d calls has taken %v, which is more than one attempt", len(parked), time.Since(began))
		}
	})
}
