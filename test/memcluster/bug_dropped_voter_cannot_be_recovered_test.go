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
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A shard's leader reports a removal that its followers do not know to be committed, and is then lost for good.
// They still count four voters, so the removed replica must stay until they have no more need of it.
func TestBugDroppedVoterCannotBeRecovered(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(7, `"shards": 7`)
		first := c.Nodes[0] // leads the directory
		shipment := 0
		for slices.Contains(droppedVoterReplicas(c, first, shipment), first) {
			shipment++
		}
		droppedVoterPay(t, c, first, shipment, "paid")
		replicas := droppedVoterReplicas(c, first, shipment)
		host, leaver := replicas[0], replicas[2]

		// The host's packets are slow, but for those to the directory's leader and to the node that is drained.
		for _, n := range c.Nodes {
			if n != first && n != leaver && n != host {
				c.Net.Degrade([]string{host.IP}, []string{n.IP}, memnet.Conditions{Delay: 200 * time.Millisecond})
			}
		}
		droppedVoterAsk(c, first, "POST", "/v1/cluster/nodes", "", fmt.Sprintf(`{"name": %q, "action": %q}`, leaver.Config.Name, api.Drain))
		for began := time.Now(); slices.Contains(droppedVoterReplicas(c, first, shipment), leaver); time.Sleep(2 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("the story failed: the replica never moved")
			}
		}
		host.PowerOff() // for good
		c.Net.Cut([]string{host.IP}, []string{"10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.0.4", "10.0.0.5", "10.0.0.6", "10.0.0.7"})
		time.Sleep(5 * time.Minute)

		if _, ok := droppedVoterPaid(c, first, shipment); ok {
			return
		}
		plan, err := droppedVoterRecover(c, first)
		c.Must(err)
		time.Sleep(time.Minute)
		_, ok := droppedVoterPaid(c, first, shipment)
		t.Errorf("five minutes after one node of seven was lost, the shipment cannot be read; recover lists %d shards, and after it the shipment can be read: %v", len(plan.Shards), ok)
	})
}

// droppedVoterRecover asks for a plan, and confirms it unless there is nothing to recover.
func droppedVoterRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := droppedVoterAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = droppedVoterAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// droppedVoterReplicas lists the nodes that keep a shipment, by n's table.
func droppedVoterReplicas(c *memcluster.Cluster, n *memcluster.Node, shipment int) (nodes []*memcluster.Node) {
	var p api.Placement
	_, body := n.Get(fmt.Sprintf("/v1/actors/shipment/%d/placement", shipment))
	c.Must(json.Unmarshal([]byte(body), &p))
	for _, name := range p.Replicas {
		nodes = append(nodes, c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })])
	}
	return nodes
}

// droppedVoterPay pays one cent, and insists on an acknowledgement.
func droppedVoterPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := droppedVoterAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// droppedVoterPaid reads how many cents have been paid. A refusal gives !ok.
func droppedVoterPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := droppedVoterAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// droppedVoterAsk makes one request of a node. It gives status 0 if there is no answer.
func droppedVoterAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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
