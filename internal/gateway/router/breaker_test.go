package router_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// If each waited out its time, these would hold more connections and memory than the gateway has.
func TestRequestsForStrandedShardsCrowdOutNoOthers(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 16`)
		c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}, []string{c.Nodes[3].IP, c.Nodes[4].IP})
		time.Sleep(10 * time.Second)
		served := func(key int) bool {
			response, err := c.HTTP.Get(fmt.Sprint(c.Nodes[0].URL, "/v1/actors/account/k", key))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
		var stranded, working int
		for ; served(stranded); stranded++ {
		}
		for ; !served(working); working++ {
		}
		time.Sleep(time.Second)

		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() {
			for range 4000 {
				requests.Go(func() { served(stranded) })
				time.Sleep(2 * time.Millisecond)
			}
		})
		for range 80 {
			time.Sleep(100 * time.Millisecond)
			requests.Go(func() {
				began := time.Now()
				if ok := served(working); !ok || time.Since(began) > 50*time.Millisecond {
					t.Errorf("a read of a working shard took %v; served: %v", time.Since(began), ok)
				}
			})
		}
	})
}
