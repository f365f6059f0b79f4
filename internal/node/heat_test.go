package node_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestHostOfABusyActorShedsShardsUntilItCools(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 12`)
		expect := func(when string, want ...int) {
			t.Helper()
			var view api.Cluster
			_, body := c.Nodes[0].Get("/v1/cluster")
			c.Must(json.Unmarshal([]byte(body), &view))
			var hosts []int
			for _, n := range view.Nodes {
				if hosts = append(hosts, n.Hosts); (n.Heat > 0) != (n.Hosts == 1) {
					t.Errorf("%s a node hosts %d shards, with a heat of %d", when, n.Hosts, n.Heat)
				}
			}
			if slices.Sort(hosts); !slices.Equal(hosts, want) {
				t.Fatalf("%s the nodes host %v shards, want %v", when, hosts, want)
			}
		}
		expect("at first", 4, 4, 4)
		for began := time.Now(); time.Since(began) < 70*time.Second; time.Sleep(7 * time.Millisecond) {
			_, err := c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: "1", Name: "payment", Body: []byte(`{"cents": 1}`)})
			c.Must(err)
		}
		expect("under load", 1, 5, 6)
		time.Sleep(2 * time.Minute)
		expect("afterwards", 4, 4, 4)
	})
}
