package resize_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node that advertises a wrong address (a container's own, say) gets no seat, and is told why. It would
// count as dead, and a few such seats would leave the working nodes no majority, even to remove them.
func TestBugUnreachableNewcomersStopTheCluster(t *testing.T) {
	types := []actor.Definition{freight.Shipments, freight.Accounts}
	t.Run("three join three", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
			c.Found(3)
			addUnreachableNodes(t, c, 3)
		})
	})
	t.Run("one is to replace a dead node of three", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
			c.Found(3)
			c.Nodes[2].PowerOff()
			time.Sleep(15 * time.Second)
			addUnreachableNodes(t, c, 1)
		})
	})
}

func addUnreachableNodes(t *testing.T, c *memcluster.Cluster, count int) {
	first := c.Nodes[0]
	if status, body := first.Get("/v1/actors/shipment/1"); status >= http.StatusInternalServerError {
		t.Fatalf("before the newcomers: %s", body)
	}
	var newcomers []*memcluster.Node
	for i := range count {
		n := c.Add()
		n.Config.Advertise = fmt.Sprintf("172.17.0.%d:7000", 2+i) // nobody listens there
		n.Start()
		newcomers = append(newcomers, n)
	}
	time.Sleep(time.Minute)
	for _, n := range newcomers { // the operator sees the mistake
		if _, why := n.Get("/readyz"); !strings.Contains(why, "--advertise") {
			t.Errorf("%s does not say what is wrong: %s", n.Config.Name, why)
		}
		_ = n.Stop()
	}
	time.Sleep(time.Minute)

	status, body := first.Get("/v1/actors/shipment/1")
	if status < http.StatusInternalServerError {
		return
	}
	var view api.Cluster
	_, document := first.Get("/v1/cluster")
	c.Must(json.Unmarshal([]byte(document), &view))
	t.Errorf("a minute after the newcomers were stopped, the roster has %d nodes, and a read gets %d %s", len(view.Nodes), status, strings.TrimSpace(body))
	response, err := c.HTTP.Post(first.URL+"/v1/cluster/nodes", "application/json", strings.NewReader(`{"action": "remove", "name": "n4"}`))
	c.Must(err)
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	t.Errorf("node remove n4: %d %s", response.StatusCode, answer)
}
