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

// A node comes back with a replica of a shard that was rebuilt elsewhere, and has since lost all its replicas. The table
// says that the node is out, but it must keep what is now the last copy, and `recover` must start from that.
func TestBugReturningNodeDeletesLastCopy(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.Join = []string{"10.0.0.1:7000", "10.0.0.2:7000", "10.0.0.3:7000", "10.0.0.4:7000", "10.0.0.5:7000"}
		}
		c.Found(5, `"shards": 1`)
		lastCopyPay(t, c, c.Nodes[0], 1, "paid")
		time.Sleep(time.Second)
		away := lastCopyReplicas(c, c.Nodes[0], 1)[2]
		c.Must(away.Stop())
		time.Sleep(2 * time.Minute) // its replica is rebuilt; nothing more is written

		lost := lastCopyReplicas(c, c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n != away })], 1)
		if len(lost) != 3 || slices.Contains(lost, away) {
			t.Fatal("the story failed: the replica was not rebuilt")
		}
		for _, n := range lost {
			n.PowerOff()
		}
		time.Sleep(time.Minute)

		away.Start()
		time.Sleep(time.Minute)
		lastCopyAsk(c, away, "POST", "/v1/cluster/vouch", "", "{}") // recover insists on that
		time.Sleep(10 * time.Second)
		plan, err := lastCopyRecover(c, away)
		c.Must(err)
		time.Sleep(time.Minute)
		if paid, ok := lastCopyPaid(c, away, 1); !ok {
			t.Error("after the recovery the shipment cannot be read")
		} else if paid != 1 {
			t.Errorf("%s came back with the payment on its disk, and after the recovery it is gone; the plan was %+v", away.Config.Name, plan.Shards)
		}
	})
}

// lastCopyRecover asks for a plan, and confirms it unless there is nothing to recover.
func lastCopyRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := lastCopyAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = lastCopyAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// lastCopyReplicas lists the nodes that keep a shipment, by n's table.
func lastCopyReplicas(c *memcluster.Cluster, n *memcluster.Node, shipment int) (nodes []*memcluster.Node) {
	var p api.Placement
	_, body := n.Get(fmt.Sprintf("/v1/actors/shipment/%d/placement", shipment))
	c.Must(json.Unmarshal([]byte(body), &p))
	for _, name := range p.Replicas {
		nodes = append(nodes, c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })])
	}
	return nodes
}

// lastCopyPay pays one cent, and insists on an acknowledgement.
func lastCopyPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := lastCopyAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// lastCopyPaid reads how many cents have been paid. A refusal gives !ok.
func lastCopyPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := lastCopyAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// lastCopyAsk makes one request of a node. It gives status 0 if there is no answer.
func lastCopyAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
	request, _ := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
	}
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}
