package memcluster_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// After a reboot b waits for a in the shards that they share. Its other replicas vote, and some are needed once a third node dies.
func TestUnavailableShardsAreCountedExactlyAmongMany(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.RepairAfter = time.Hour
		}
		other, a, b, third := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3]
		c.Found(5, `"shards": 100`)
		a.PowerOff()
		b.PowerOff()
		time.Sleep(10 * time.Second)
		b.Start()
		time.Sleep(15 * time.Second)
		third.Kill()
		time.Sleep(15 * time.Second)

		var routes api.Routes
		_, body := other.Get("/v1/cluster/routes")
		c.Must(json.Unmarshal([]byte(body), &routes))
		want := 0
		for _, s := range routes.Shards {
			on := func(n *memcluster.Node) bool { return slices.Contains(s.Replicas, n.Config.Name) }
			if on(a) && (on(b) || on(third)) {
				want++
			}
		}
		w := &trueDisks{Cluster: c, t: t}
		for _, n := range []*memcluster.Node{other, b, c.Nodes[4]} {
			got := w.status(n).Shards.Unavailable
			if t.Logf("%s counts %d of %d", n.Config.Name, got, want); got != want {
				t.Errorf("%s counts %d shards as unavailable, want %d", n.Config.Name, got, want)
			}
		}
	})
}
