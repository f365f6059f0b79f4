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

// A replica applies a split from its shard's log, whether or not its node has the table that ordered it.
// If that node is all that survives, a recovery must restart both halves from its replicas.
func TestBugRecoveryWithUnheardSplit(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		const shards, shipments = 12, 100
		c.Found(4, fmt.Sprint(`"shards": `, shards))
		first, survivor := c.Nodes[0], c.Nodes[3]
		for i := range shipments {
			unheardSplitPay(t, c, first, i, "paid")
		}
		time.Sleep(time.Second)

		// A fifth node makes the shards split. The survivor hears late from the directory's leader, and then all others are lost.
		c.Net.Degrade([]string{first.IP}, []string{survivor.IP}, memnet.Conditions{Delay: 300 * time.Millisecond})
		c.Add().Start()
		var view api.Cluster
		for began := time.Now(); view.Shards.Moving == 0; time.Sleep(time.Millisecond) {
			_, body := first.Get("/v1/cluster")
			if c.Must(json.Unmarshal([]byte(body), &view)); time.Since(began) > time.Minute {
				t.Fatal("the story failed: no shard split")
			}
		}
		time.Sleep(3 * time.Millisecond)
		for _, n := range c.Nodes {
			if n != survivor {
				n.PowerOff()
			}
		}
		time.Sleep(30 * time.Second)

		for range 2 {
			_, err := unheardSplitRecover(c, survivor)
			c.Must(err)
			time.Sleep(time.Minute)
		}
		silent := 0
		for i := range shipments {
			if _, ok := unheardSplitPaid(c, survivor, i); !ok {
				silent++
			}
		}
		if silent > 0 {
			t.Errorf("after two recoveries, %d of %d shipments cannot be read", silent, shipments)
		}
	})
}

// unheardSplitRecover asks for a plan, and confirms it unless there is nothing to recover.
func unheardSplitRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := unheardSplitAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = unheardSplitAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// unheardSplitPay pays one cent, and insists on an acknowledgement.
func unheardSplitPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := unheardSplitAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// unheardSplitPaid reads how many cents have been paid. A refusal gives !ok.
func unheardSplitPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := unheardSplitAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// unheardSplitAsk makes one request of a node. It gives status 0 if there is no answer.
func unheardSplitAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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

// A node is removed while it is down, and the replicas that its shard has afterwards are all lost.
// It comes back with the last copy. A recovery must start from that, and not from nothing.
func TestBugRemovedNodeCannotBeKeeper(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.Join = []string{"10.0.0.1:7000", "10.0.0.2:7000", "10.0.0.3:7000", "10.0.0.4:7000", "10.0.0.5:7000"}
		}
		c.Found(5, `"shards": 1`)
		lastCopyPay(t, c, c.Nodes[0], 1, "paid")
		time.Sleep(time.Second)
		removed := lastCopyReplicas(c, c.Nodes[0], 1)[2]
		c.Must(removed.Stop())
		others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *memcluster.Node) bool { return n == removed })
		time.Sleep(2 * time.Minute)
		if status, body := lastCopyAsk(c, others[0], "POST", "/v1/cluster/nodes", "", `{"action": "remove", "name": "`+removed.Config.Name+`"}`); status >= http.StatusMultipleChoices {
			t.Fatalf("the story failed: %s", body)
		}
		time.Sleep(time.Minute)

		lost := lastCopyReplicas(c, others[0], 1)
		survivor := others[slices.IndexFunc(others, func(n *memcluster.Node) bool { return !slices.Contains(lost, n) })]
		for _, n := range lost {
			n.PowerOff()
		}
		removed.Start()
		time.Sleep(time.Minute)
		lastCopyAsk(c, removed, "POST", "/v1/cluster/vouch", "", "{}")
		time.Sleep(10 * time.Second)
		plan, err := lastCopyRecover(c, survivor)
		c.Must(err)
		time.Sleep(time.Minute)
		if paid, ok := lastCopyPaid(c, survivor, 1); !ok {
			t.Error("after the recovery the shipment cannot be read")
		} else if paid != 1 {
			t.Errorf("the payment is on a running node, and the recovery did without it: %+v", plan.Shards)
		}
		removed.PowerOff()
		removed.Start()
		time.Sleep(time.Minute)
		lastCopyPay(t, c, removed, 1, "as a member")
	})
}

// cutOffAndRemove leaves the third node behind a cut, removed, and one payment behind. If it is to know that, the cut heals for a while.
func cutOffAndRemove(t *testing.T, c *memcluster.Cluster, knows bool) {
	twinsPay(t, c, c.Nodes[0], 1, "before")
	cut := func() {
		c.Net.Cut(twinsIPs(c.Nodes[:2]), twinsIPs(c.Nodes[2:]))
		time.Sleep(2 * time.Minute)
	}
	cut()
	if status := oldDisksCall(c, c.Nodes[0], "/v1/cluster/nodes", `{"name": "n3", "action": "remove"}`); status != http.StatusOK {
		t.Fatalf("the story failed: the removal is answered with %d", status)
	}
	twinsPay(t, c, c.Nodes[0], 1, "after")
	time.Sleep(20 * time.Second)
	if knows {
		c.Net.Heal()
		time.Sleep(time.Minute)
		oldDisksSays(t, c.Nodes[2], "was removed")
		cut()
	}
}

// Each side has removed the other, so neither needs the other's beats. Those that the recovery gave up must stop all the same.
func TestBugRemovedNodeRecoversASecondCluster(t *testing.T) {
	for name, knows := range map[string]bool{"it knows": true, "it does not know": false} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				rest, removed := c.Nodes[:2], c.Nodes[2]
				cutOffAndRemove(t, c, knows)
				oldDisksCall(c, removed, "/v1/cluster/vouch", "{}")
				removedRecoversTo(t, c, removed, 1, 0)
				c.Net.Heal()
				time.Sleep(2 * time.Minute)
				for _, n := range rest {
					oldDisksSays(t, n, "was removed")
				}

				// They have kept all that they had, and now it is the other that must stop.
				removed.Kill()
				time.Sleep(30 * time.Second)
				oldDisksCall(c, rest[0], "/v1/cluster/vouch", "{}")
				removedRecoversTo(t, c, rest[0], 2, 0)
				removed.Start()
				time.Sleep(2 * time.Minute)
				oldDisksSays(t, removed, "was removed")
				oldDisksSays(t, rest[0], "")
			})
		})
	}
}

// A vouch for a member says nothing of those that go on to remove it.
func TestBugOldVouchLetsARemovedNodeRecover(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		oldDisksCall(c, c.Nodes[2], "/v1/cluster/vouch", "{}")
		cutOffAndRemove(t, c, true)
		refusesToRecover(t, c, c.Nodes[2], "cannot tell whether that works on elsewhere")
	})
}

// A vouch for a member says nothing of a recovery that goes on to give it up.
func TestBugVouchOutlastsAForcedRemoval(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		kept, removed := c.Nodes[0], c.Nodes[1]
		twinsPay(t, c, kept, 1, "before")
		oldDisksCall(c, removed, "/v1/cluster/vouch", "{}")
		cut := func() {
			c.Net.Cut([]string{kept.IP}, []string{removed.IP})
			time.Sleep(2 * time.Minute)
		}
		cut()
		recoversTo(t, c, kept, 1, 0)
		c.Net.Heal()
		time.Sleep(time.Minute)
		oldDisksSays(t, removed, "was removed")
		cut()
		refusesToRecover(t, c, removed, "cannot tell whether that works on elsewhere")
	})
}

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
