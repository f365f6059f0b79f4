package router_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The caller allows less time than a dial takes to fail, and asks so seldom that the transport forgets each failure.
func TestARareAndImpatientCallerIsServed(t *testing.T) {
	for name, story := range map[string]struct {
		fault  func(c *memcluster.Cluster, gateway, host *memcluster.Node)
		misses int
	}{
		"at once when gossip has given the host up": {func(_ *memcluster.Cluster, _, host *memcluster.Node) { host.PowerOff() }, 0},
		"round a cut that gossip does not see": {func(c *memcluster.Cluster, gateway, host *memcluster.Node) {
			c.Net.Cut([]string{gateway.IP}, []string{host.IP})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 8`)
				defer c.Net.Heal()
				var p struct {
					Host     string
					Replicas []string
				}
				_, body := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
				c.Must(json.Unmarshal([]byte(body), &p))
				host := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == p.Host })]
				gateway := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return !slices.Contains(p.Replicas, n.Config.Name) })]
				read := func() int {
					request, _ := http.NewRequest(http.MethodGet, gateway.URL+"/v1/actors/shipment/box", nil)
					request.Header.Set("Keelhaul-Timeout-Ms", "500")
					response, err := c.HTTP.Do(request)
					c.Must(err)
					response.Body.Close()
					return response.StatusCode
				}
				read()
				story.fault(c, gateway, host)
				for i := range 5 {
					time.Sleep(20 * time.Second)
					if status := read(); i >= story.misses && status != http.StatusOK {
						t.Errorf("read %d got %d", i+1, status)
					}
				}
			})
		})
	}
}
