package router_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The gateways' gossip never gives the host up, so only a time-out can tell them that it is gone.
func TestATimeOutAloneEndsARoute(t *testing.T) {
	t.Run("read", func(t *testing.T) { readPastADeadHost(t, "/v1/actors/shipment/box") })
	// A late read also has its host watched, and found silent. A peek is a long poll, which does not.
	t.Run("peek", func(t *testing.T) { readPastADeadHost(t, "/v1/actors/shipment/box/watch?peek=true") })
}

func readPastADeadHost(t *testing.T, path string) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		lying := make([]atomic.Bool, 7)
		for i := range lying {
			var last []membership.Member
			c.Add().Config.Lie = func(truth []membership.Member) []membership.Member {
				if !lying[i].Load() {
					last = slices.Clone(truth)
				}
				return slices.Clone(last)
			}
		}
		c.Found(len(lying), `"shards": 8`)
		var p struct {
			Host     string
			Replicas []string
		}
		_, body := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
		c.Must(json.Unmarshal([]byte(body), &p))
		read := func(gateway *memcluster.Node) int {
			request, _ := http.NewRequest(http.MethodGet, gateway.URL+path, nil)
			request.Header.Set("Keelhaul-Timeout-Ms", "100")
			response, err := c.HTTP.Do(request)
			c.Must(err)
			response.Body.Close()
			return response.StatusCode
		}
		var gateways []*memcluster.Node
		for i, n := range c.Nodes {
			if !slices.Contains(p.Replicas, n.Config.Name) {
				gateways = append(gateways, n)
				read(n)
				lying[i].Store(true)
			}
		}
		time.Sleep(time.Second)
		c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == p.Host })].PowerOff()
		for i := range 3 {
			time.Sleep(20 * time.Second)
			for _, n := range gateways {
				if status := read(n); i > 0 && status != http.StatusOK {
					t.Errorf("read %d at %s got %d", i+1, n.Config.Name, status)
				}
			}
		}
	})
}
