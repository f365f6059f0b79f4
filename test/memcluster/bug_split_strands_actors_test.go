//go:build openbugs

package memcluster_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Seven nodes, founded with the defaults, are split into four and three. The brief says that actors resume on
// the majority side within 15 s. Those with two of their three replicas among the three never do.
func TestBugSplitStrandsActors(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(7)
		const actors = 100
		failing := func() (n int) {
			statuses := make(chan int)
			for i := range actors {
				go func() {
					r, _ := http.NewRequest("POST", fmt.Sprint(c.Nodes[0].URL, "/v1/actors/shipment/s", i, "/payment"), strings.NewReader(`{"cents": 1}`))
					r.Header.Set("Idempotency-Key", fmt.Sprint(time.Now().UnixNano()))
					response, err := c.HTTP.Do(r)
					if err != nil {
						statuses <- 0
						return
					}
					response.Body.Close()
					statuses <- response.StatusCode
				}()
			}
			for range actors {
				if <-statuses != http.StatusOK {
					n++
				}
			}
			return n
		}
		if n := failing(); n > 0 {
			t.Fatalf("%d sends failed before the split", n)
		}
		var ips []string
		for _, n := range c.Nodes {
			ips = append(ips, n.IP)
		}
		c.Net.Cut(ips[:4], ips[4:])
		defer c.Net.Heal()
		time.Sleep(15 * time.Second)
		if early := failing(); early > 0 {
			time.Sleep(15 * time.Minute)
			t.Errorf("on the majority side, %d of %d actors do not answer 15 s after the split, and %d after 15 minutes", early, actors, failing())
		}
	})
}
