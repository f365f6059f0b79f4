package memcluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A disk that a forced recovery has come after may hold what no other does, and must stay until an operator deletes it.
// That holds too if it comes back after the recovery, and is then condemned.
func TestBugGivenUpDiskIsDeleted(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		givenUpDiskPay(t, c, n1, 1, "on-all-three")
		time.Sleep(time.Second)
		c.Net.Cut([]string{n3.IP}, []string{n1.IP, n2.IP})
		time.Sleep(10 * time.Second)
		givenUpDiskPay(t, c, n1, 1, "on-two")

		// Two volumes fail to mount, and the operator recovers from the third.
		n1.PowerOff()
		n2.PowerOff()
		volume := n1.FS
		n1.FS, n2.FS = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.Net.Heal()
		n1.Start()
		n2.Start()
		time.Sleep(30 * time.Second)
		_, err := givenUpDiskRecover(c, n3)
		c.Must(err)
		time.Sleep(time.Minute)
		if paid, ok := givenUpDiskPaid(c, n3, 1); !ok || paid != 1 {
			t.Fatalf("the story failed: after the recovery %d cents are paid (read: %v)", paid, ok)
		}

		// One of them is mounted again. No other disk has its second payment.
		c.Must(n1.Stop())
		n1.FS = volume
		n1.Start()
		time.Sleep(2 * time.Minute)
		wantGivenUp(t, c, n1)
		c.Must(n1.Stop())
		startCorrupt(c, n1)
		time.Sleep(2 * time.Minute)
		stores, err := disk.ListCondemned(n1.FS, memcluster.Data)
		if err != nil || len(stores) != 1 {
			t.Fatalf("the story failed: %d disks are set aside: %v", len(stores), err)
		}
		if stores[0].Superseded {
			t.Errorf("%s has the only copy of an acknowledged turn, and is marked as one that may be deleted", stores[0].Path)
		}

		// Two later disks of that node are condemned, and it is rebuilt each time.
		for range 2 {
			c.Must(n1.Stop())
			f, err := n1.FS.Create(memcluster.Data+"/store-v2/CONDEMNED", vfs.WriteCategoryUnspecified)
			c.Must(err)
			_, err = io.WriteString(f, disk.ErrCorrupt.Error())
			c.Must(errors.Join(err, f.Close()))
			n1.Start()
			time.Sleep(2 * time.Minute)
		}
		if _, err := n1.FS.Stat(stores[0].Path); err != nil {
			t.Errorf("the node has deleted %s by itself", stores[0].Path)
		}
	})
}

// givenUpDiskRecover asks for a plan, and confirms it unless there is nothing to recover.
func givenUpDiskRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := givenUpDiskAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = givenUpDiskAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// givenUpDiskPay pays one cent, and insists on an acknowledgement.
func givenUpDiskPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := givenUpDiskAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// givenUpDiskPaid reads how many cents have been paid. A refusal gives !ok.
func givenUpDiskPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := givenUpDiskAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// givenUpDiskAsk makes one request of a node. It gives status 0 if there is no answer.
func givenUpDiskAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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

// Two nodes of three are given up. They return when the cluster has gone on to nodes that they have never heard of.
func TestBugGivenUpPairServesBesideTheCluster(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		survivor, pair := c.Nodes[0], c.Nodes[1:3]
		twinsPay(t, c, survivor, 1, "before")
		time.Sleep(time.Second)
		for _, n := range pair {
			n.Kill()
		}
		time.Sleep(10 * time.Second)
		recoverSide(t, c, survivor)
		c.Add().Start()
		c.Add().Start()
		time.Sleep(15 * time.Second)
		survivor.Kill()
		twinsPay(t, c, c.Nodes[3], 1, "after")

		for _, n := range pair {
			n.Config.Join = append(n.Config.Join, c.Nodes[3].Config.Listen)
			n.Start()
		}
		for range 50 {
			if paid, ok := twinsPaid(c, pair[0], 1); ok {
				t.Fatalf("a node that was given up reads %d of 2 cents", paid)
			}
			time.Sleep(100 * time.Millisecond)
		}
		for _, n := range pair {
			oldDisksSays(t, n, "was removed")
		}
		twinsPay(t, c, c.Nodes[3], 1, "since")
	})
}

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
