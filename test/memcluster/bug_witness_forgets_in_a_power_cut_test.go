package memcluster_test

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A leader answers its client before it has saved the sync number that came with the follower's acknowledgement.
// So after a power cut nobody remembers that number, and no mark convicts a follower whose disk has gone back to
// just before the turn. It must still elect no leader that lacks the turn, and the cluster must need no operator.
func TestBugWitnessForgetsInAPowerCut(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		forgetsPay(t, c, c.Nodes[0], "before")
		replicas, _ := forgetsReplicas(c)
		host, follower, laggard := replicas[0], replicas[1], replicas[2]
		time.Sleep(time.Second)
		laggard.PowerOff()
		time.Sleep(10*time.Second + 37*time.Millisecond) // between two beats

		old := follower.CopyDisk()
		forgetsPay(t, c, host, "last")
		const acknowledged = 2
		host.PowerOff()
		follower.PowerOff()
		follower.FS = old
		time.Sleep(20 * time.Second)

		far, near := memnet.Conditions{Delay: 200 * time.Millisecond}, []string{follower.IP, laggard.IP}
		c.Net.Degrade([]string{host.IP}, near, far) // so that it is not the first to win a vote
		c.Net.Degrade(near, []string{host.IP}, far)
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(30 * time.Second)
		c.Net.Heal()
		time.Sleep(30 * time.Second)
		if paid, ok := forgetsPaid(c, laggard); !ok {
			t.Error("with all three nodes started, the shipment cannot be read")
		} else if paid != acknowledged {
			t.Errorf("with all three nodes started, the cluster has %d cents of the %d that were acknowledged", paid, acknowledged)
		}
	})
}

// forgetsAsk makes one request of a node. It gives status 0 if there is no answer.
func forgetsAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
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

// forgetsPay pays one cent, and insists on an acknowledgement.
func forgetsPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := forgetsAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// forgetsPaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func forgetsPaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := forgetsAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// forgetsReplicas gives the nodes that keep the shipment, its host first, and the other nodes.
func forgetsReplicas(c *memcluster.Cluster) (replicas, others []*memcluster.Node) {
	var p api.Placement
	_, body := c.Nodes[0].Get("/v1/actors/shipment/1/placement")
	c.Must(json.Unmarshal([]byte(body), &p))
	for _, n := range c.Nodes {
		switch {
		case n.Config.Name == p.Host:
			replicas = slices.Insert(replicas, 0, n)
		case slices.Contains(p.Replicas, n.Config.Name):
			replicas = append(replicas, n)
		default:
			others = append(others, n)
		}
	}
	return replicas, others
}
