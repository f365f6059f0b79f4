package memcluster_test

import (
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

// One of three nodes is down, and two nodes are added, as the manual advises for shards that stay
// under-replicated. The first comes back with its own, current disk. The new nodes can have no record
// of it, so it must not wait for one.
func TestBugNodeThatMissedGrowthWaitsForEver(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		n3 := c.Nodes[2]
		missedGrowthPay(t, c, n3, "before")
		n3.Kill()
		c.Add().Start()
		c.Add().Start()
		time.Sleep(5 * time.Minute)

		n3.Start()
		time.Sleep(10 * time.Minute)
		for _, n := range c.Nodes {
			if status, body := n.Get("/readyz"); status != http.StatusOK {
				t.Errorf("ten minutes after all five nodes were up, %s says %d %s", n.Config.Name, status, body)
			}
		}
	})
}

// missedGrowthAsk makes one request of a node. It gives status 0 if there is no answer.
func missedGrowthAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
	var payload io.Reader
	if id != "" {
		payload = strings.NewReader(`{"cents": 1}`)
	}
	request, _ := http.NewRequest(method, n.URL+path, payload)
	request.Header.Set(api.HeaderTimeout, "1000")
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, body
}

// missedGrowthPay pays one cent, and insists on an acknowledgement.
func missedGrowthPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := missedGrowthAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}
