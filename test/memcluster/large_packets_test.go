package memcluster_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Large messages keep coming. Some are pushed to the followers, and some fetched.
func TestHostThatLosesLargePacketsHoldsNoSendUp(t *testing.T) {
	for _, size := range []int{2000, 20_000, 500_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				var broken [3]atomic.Bool
				for i := range broken {
					c.Add().Tune = func(e *env.Env) { e.Net = narrowNet{e.Net, &broken[i]} }
				}
				c.Found(3)
				hostedBy := func(i int) bool {
					_, placement := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
					return strings.Contains(placement, fmt.Sprintf(`"host":"n%d"`, i+1))
				}
				host := 0
				for !hostedBy(host) {
					host++
				}
				send := func(id int) bool {
					body := fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", size))
					r, _ := http.NewRequest("POST", c.Nodes[(host+1)%3].URL+"/v1/actors/shipment/box/payment", strings.NewReader(body))
					r.Header.Set("Idempotency-Key", fmt.Sprint(id))
					response, err := c.HTTP.Do(r)
					c.Must(err)
					response.Body.Close()
					return response.StatusCode == http.StatusOK
				}

				broken[host].Store(true)
				defer broken[host].Store(false)
				var waited time.Duration
				for id, began := 0, time.Now(); time.Since(began) < 2*time.Minute; id++ {
					sent := time.Now()
					for !send(id) && time.Since(sent) < time.Minute {
						time.Sleep(200 * time.Millisecond)
					}
					if waited += time.Since(sent); time.Since(sent) > 15*time.Second {
						t.Fatalf("send %d waited %v", id, time.Since(sent))
					}
					time.Sleep(3 * time.Second)
				}
				if waited > 40*time.Second {
					t.Errorf("sends waited for %v of two minutes", waited)
				}
			})
		})
	}
}
