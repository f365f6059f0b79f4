package memcluster_test

import (
	"encoding/json"
	"fmt"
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
)

// Five nodes. A cut leaves a shard's host and one of its followers on the smaller side, where they go on
// acknowledging turns until their lease ends, as they may. The host's machine is then replaced, on the
// larger side, by one that boots from a snapshot of its disk, taken as the cut began.
//
// No peer in reach remembers a higher number. The copy must still not make a majority with the replica
// that missed those turns: it waits for the one that has them.
func TestBugSnapshotDuringACut(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5)
		duringCutPay(t, c, c.Nodes[0], "before")
		replicas, others := duringCutReplicas(c)
		host, follower, laggard := replicas[0], replicas[1], replicas[2]
		larger := []string{laggard.IP, others[0].IP, others[1].IP}
		time.Sleep(time.Second)

		snapshot := host.CopyDisk()
		c.Net.Cut([]string{host.IP, follower.IP}, larger)
		for i := range 10 {
			duringCutPay(t, c, host, fmt.Sprint("during-", i))
			time.Sleep(100 * time.Millisecond)
		}
		const acknowledged = 11
		time.Sleep(20 * time.Second)

		host.PowerOff()
		host.FS = snapshot
		c.Net.Heal()
		c.Net.Cut([]string{follower.IP}, append(larger, host.IP))
		host.Start()
		time.Sleep(20 * time.Second)
		if paid, ok := duringCutPaid(c, laggard); ok && paid != acknowledged {
			t.Errorf("during the cut a read shows %d cents, after %d were acknowledged", paid, acknowledged)
		}

		c.Net.Heal()
		time.Sleep(2 * time.Minute)
		if paid, ok := duringCutPaid(c, laggard); !ok {
			t.Error("two minutes after the heal the shipment cannot be read")
		} else if paid != acknowledged {
			t.Errorf("after the heal the cluster has %d cents of the %d that were acknowledged", paid, acknowledged)
		}
	})
}

// duringCutAsk makes one request of a node. It gives status 0 if there is no answer.
func duringCutAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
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

// duringCutPay pays one cent, and insists on an acknowledgement.
func duringCutPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := duringCutAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// duringCutPaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func duringCutPaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := duringCutAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// duringCutReplicas gives the nodes that keep the shipment, its host first, and the other nodes.
func duringCutReplicas(c *memcluster.Cluster) (replicas, others []*memcluster.Node) {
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
