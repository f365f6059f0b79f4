//go:build openbugs

package memcluster_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A failover is a chain of round trips. With 2.4 s for each, a dead node's actors wait for over 15 s.
func TestBugFailoverOutlastsOnSlowLinks(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		time.Sleep(10 * time.Second)
		all := []string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}
		c.Net.Degrade(all, all, memnet.Conditions{Delay: 1200 * time.Millisecond})
		time.Sleep(20 * time.Second)
		c.Nodes[2].PowerOff()

		fault := time.Now()
		var sends sync.WaitGroup
		for k := range 16 {
			sends.Go(func() {
				for try := 0; time.Since(fault) < time.Minute; try++ {
					url := fmt.Sprint(c.Nodes[try%2].URL, "/v1/actors/shipment/k", k, "/payment")
					request, _ := http.NewRequest("POST", url, strings.NewReader(`{"cents": 1}`))
					request.Header.Set("Idempotency-Key", "p")
					request.Header.Set("Keelhaul-Timeout-Ms", "10000")
					if response, err := c.HTTP.Do(request); err == nil {
						if response.Body.Close(); response.StatusCode == http.StatusOK {
							return
						}
					}
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
		sends.Wait()
		if took := time.Since(fault); took > 15*time.Second {
			t.Errorf("the dead node's actors waited for %v", took)
		}
	})
}
