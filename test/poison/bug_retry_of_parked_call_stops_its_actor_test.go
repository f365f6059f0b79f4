package poison_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
		w.want(200, `"position":2`)(w.post("/v1/parked/skip", "", api.Unpark{Actor: m.Actor, ID: m.ID}))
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
				w.want(200, `"position":2`)(w.post("/v1/parked/skip", "", api.Unpark{Actor: m.Actor, ID: m.ID}))
			})
		}
		if skips.Wait(); len(parked) != 10 || time.Since(began) > 4*time.Second {
			t.Errorf("to skip %d calls has taken %v, which is more than one attempt", len(parked), time.Since(began))
		}
	})
}
