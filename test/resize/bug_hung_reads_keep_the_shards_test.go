package resize_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node whose reads of its tables hang while its log still syncs, as on a network volume that has
// lost some of its blocks' servers, gives up its shards like one whose writes hang.
func TestBugHungReadsKeepTheShards(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		via, ill := c.Nodes[0], c.Nodes[2]
		pay := func(path, id string) int {
			request, err := http.NewRequest(http.MethodPost, via.URL+path+"/payment", strings.NewReader(`{"cents": 1}`))
			c.Must(err)
			request.Header.Set("Idempotency-Key", id)
			response, err := c.HTTP.Do(request)
			c.Must(err)
			response.Body.Close()
			return response.StatusCode
		}
		var hosted string
		for i := range 2000 {
			path := fmt.Sprint("/v1/actors/shipment/", i)
			if pay(path, "first"); i >= 1000 && hosted == "" {
				var place api.Placement
				_, body := via.Get(path + "/placement")
				if c.Must(json.Unmarshal([]byte(body), &place)); place.Host == ill.Config.Name {
					hosted = path
				}
			}
		}

		// A restart puts the rows in tables, and empties the caches.
		var hung atomic.Bool
		defer hung.Store(false)
		ill.Tune = func(e *env.Env) {
			e.FS = errorfs.Wrap(e.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				for hung.Load() && op.Kind == errorfs.OpFileReadAt {
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			}))
		}
		c.Must(ill.Stop())
		ill.Start()
		time.Sleep(8 * time.Second)

		hung.Store(true)
		began := time.Now()
		for status := 0; status != http.StatusOK; time.Sleep(time.Second) {
			if status = pay(hosted, "second"); status != http.StatusOK && time.Since(began) > 2*time.Minute {
				ready, _ := ill.Get("/readyz")
				t.Fatalf("after two minutes a send still gets %d, and the node whose reads hang answers /readyz with %d", status, ready)
			}
		}
		t.Logf("served after %v", time.Since(began))
	})
}
