package memcluster_test

import (
	"bytes"
	"encoding/json"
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
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A leader sends an entry before its own fsync, and so under the number of the sync before. If its disk
// loses that one write, no peer's mark can show it.
//
// Here the third replica is down for the turn. The leader loses power just after its answer, and one bit of
// its last write is flipped. It must not be elected by the replica that missed the turn.
func TestBugLastSyncIsToldToNobody(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		lastSyncPay(t, c, c.Nodes[0], "before")
		replicas, _ := lastSyncReplicas(c)
		host, follower, laggard := replicas[0], replicas[1], replicas[2]
		time.Sleep(time.Second)
		laggard.PowerOff()
		time.Sleep(10*time.Second + 37*time.Millisecond) // between two beats

		const id, acknowledged = "the-last-payment", 2
		lastSyncPay(t, c, host, id)
		host.PowerOff()
		lastSyncFlip(t, host.FS, id)
		time.Sleep(20 * time.Second)

		far, near := memnet.Conditions{Delay: 250 * time.Millisecond}, []string{host.IP, laggard.IP}
		c.Net.Degrade([]string{follower.IP}, near, far) // so that it is not the first to win a vote
		c.Net.Degrade(near, []string{follower.IP}, far)
		host.Start()
		laggard.Start()
		time.Sleep(30 * time.Second)
		c.Net.Heal()
		time.Sleep(30 * time.Second)
		if paid, ok := lastSyncPaid(c, follower); ok && paid != acknowledged {
			t.Errorf("with all three nodes up, the cluster has %d cents of the %d that were acknowledged", paid, acknowledged)
		} else if !ok {
			t.Error("with all three nodes up, the shipment cannot be read")
		}
	})
}

// lastSyncFlip flips a bit of the log, where that holds some text.
func lastSyncFlip(t *testing.T, files vfs.FS, text string) {
	const store = memcluster.Data + "/store-v2/"
	names, _ := files.List(store)
	for _, name := range names {
		if !strings.HasPrefix(name, "wal-") {
			continue
		}
		f, err := files.OpenReadWrite(store+name, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		content, _ := io.ReadAll(f)
		if at := bytes.Index(content, []byte(text)); at >= 0 {
			if _, err := f.WriteAt([]byte{content[at] ^ 1}, int64(at)); err != nil || f.Sync() != nil {
				t.Fatal(err)
			}
			return
		}
	}
	t.Fatal("the story failed: the log does not hold the turn")
}

// lastSyncAsk makes one request of a node. It gives status 0 if there is no answer.
func lastSyncAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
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

// lastSyncPay pays one cent, and insists on an acknowledgement.
func lastSyncPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := lastSyncAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// lastSyncPaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func lastSyncPaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := lastSyncAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// lastSyncReplicas gives the nodes that keep the shipment, its host first, and the other nodes.
func lastSyncReplicas(c *memcluster.Cluster) (replicas, others []*memcluster.Node) {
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
