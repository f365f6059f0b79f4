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

// A node whose disk is shown to be an old copy stays on as a witness for a while. If other members are gone
// for good it must still set the disk aside in the end, so that a recovery can restart shards from it.
func TestBugStaleSurvivorBlocksRecovery(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.Join = []string{"10.0.0.1:7000", "10.0.0.2:7000", "10.0.0.3:7000", "10.0.0.4:7000", "10.0.0.5:7000"}
		}
		c.Found(5, `"shards": 1`)
		staleSurvivorPay(t, c, c.Nodes[0], 1, "paid")
		time.Sleep(time.Second)
		replicas := staleSurvivorReplicas(c, c.Nodes[0], 1)
		old, bystander := replicas[0], c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return !slices.Contains(replicas, n) })]
		snapshot := old.CopyDisk()
		staleSurvivorPay(t, c, c.Nodes[0], 2, "later")
		time.Sleep(10 * time.Second)

		// All three machines of the shard are lost. Of one there is a snapshot.
		for _, n := range replicas {
			n.PowerOff()
		}
		old.FS = snapshot
		old.Start()
		time.Sleep(10 * time.Minute)

		_, err := staleSurvivorRecover(c, bystander)
		if err != nil {
			_, vouched := staleSurvivorAsk(c, old, "POST", "/v1/cluster/vouch", "", "{}")
			time.Sleep(time.Minute)
			if _, err := staleSurvivorRecover(c, bystander); err != nil {
				t.Fatalf("recover says %v and vouch says %s", err, vouched)
			}
		}
		time.Sleep(time.Minute)
		if paid, ok := staleSurvivorPaid(c, bystander, 1); !ok || paid != 1 {
			t.Errorf("after the recovery %d cents are paid (read: %v), and the snapshot had 1", paid, ok)
		}
	})
}

// staleSurvivorRecover asks for a plan, and confirms it unless there is nothing to recover.
func staleSurvivorRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := staleSurvivorAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = staleSurvivorAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// staleSurvivorReplicas lists the nodes that keep a shipment, by n's table.
func staleSurvivorReplicas(c *memcluster.Cluster, n *memcluster.Node, shipment int) (nodes []*memcluster.Node) {
	var p api.Placement
	_, body := n.Get(fmt.Sprintf("/v1/actors/shipment/%d/placement", shipment))
	c.Must(json.Unmarshal([]byte(body), &p))
	for _, name := range p.Replicas {
		nodes = append(nodes, c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })])
	}
	return nodes
}

// staleSurvivorPay pays one cent, and insists on an acknowledgement.
func staleSurvivorPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := staleSurvivorAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// staleSurvivorPaid reads how many cents have been paid. A refusal gives !ok.
func staleSurvivorPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := staleSurvivorAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// staleSurvivorAsk makes one request of a node. It gives status 0 if there is no answer.
func staleSurvivorAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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
