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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Snapshots of a running cluster's folders are started on three other machines, one after another, and call the
// addresses in their roster. No original may lose its seat or its disk for that.
func TestBugCopiesTakeOverTheOriginal(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		originals := slices.Clone(c.Nodes)
		stagingPay(t, c, originals[0], 1, "before")
		time.Sleep(10 * time.Second)
		for _, original := range originals {
			n := c.Add()
			n.Config.Name, n.Config.Join, n.FS = original.Config.Name, []string{"10.0.0.4:7000", "10.0.0.5:7000", "10.0.0.6:7000"}, original.CopyDisk()
		}
		copies := c.Nodes[3:]
		stagingPay(t, c, originals[0], 1, "after")
		time.Sleep(time.Minute)

		for _, n := range copies {
			n.Start()
			time.Sleep(time.Minute)
		}
		for _, n := range originals {
			if stores, _ := disk.ListCondemned(n.FS, memcluster.Data); len(stores) > 0 {
				t.Errorf("the original %s never stopped, and has set its good disk aside: %s", n.Config.Name, stores[0].Reason)
			}
		}
	})
}

// stagingPay pays one cent, and insists on an acknowledgement.
func stagingPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := stagingAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// stagingAsk makes one request of a node. It gives status 0 if there is no answer.
func stagingAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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

// Snapshots of three folders run as a cluster of their own, on another network with the same addresses. Later one
// of them is booted in its original's place. It must be rebuilt, and neither mix in its history nor convict the other two.
func TestBugCopyAtTheSameAddress(t *testing.T) {
	for _, copied := range []int{10, 50} {
		t.Run(fmt.Sprint(copied, " payments to the copies"), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				twinsPay(t, c, c.Nodes[0], 1, "before")
				originals := copyDisks(c)
				copies := bootAndPay(t, c, copyDisks(c), 2, copied)
				copies = bootAndPay(t, c, copies, 2, 0) // so that their numbers are surely the higher
				bootAndPay(t, c, originals, 1, 10)

				swapped := c.Nodes[2]
				swapped.PowerOff()
				swapped.FS = copies[2]
				swapped.Start()
				time.Sleep(30 * time.Second)
				for _, down := range c.Nodes {
					down.Kill()
					time.Sleep(15 * time.Second)
					for _, n := range c.Nodes {
						if n == down {
							continue
						}
						first, ok := twinsPaid(c, n, 1)
						if second, _ := twinsPaid(c, n, 2); !ok || first != 11 || second != 0 {
							t.Fatalf("the originals acknowledged 11 cents and 0, and %s reads %d and %d (answered: %v)", n.Config.Name, first, second, ok)
						}
					}
					down.Start()
					time.Sleep(15 * time.Second)
				}
			})
		})
	}
}

// bootAndPay boots all machines on some disks, pays a shipment, and returns the disks as they are then.
func bootAndPay(t *testing.T, c *memcluster.Cluster, disks []vfs.FS, shipment, payments int) []vfs.FS {
	for i, n := range c.Nodes {
		n.PowerOff()
		n.FS = disks[i]
	}
	time.Sleep(time.Second) // it is another network, so no packet of the last is still on its way
	for _, n := range c.Nodes {
		n.Start()
	}
	time.Sleep(10 * time.Second)
	for i := range payments {
		twinsPay(t, c, c.Nodes[0], shipment, fmt.Sprint("payment-", i))
	}
	time.Sleep(10 * time.Second)
	return copyDisks(c)
}

func copyDisks(c *memcluster.Cluster) (disks []vfs.FS) {
	for _, n := range c.Nodes {
		disks = append(disks, n.CopyDisk())
	}
	return disks
}

// A folder from when the cluster was one node has passed, since no other node was in reach, and has
// taken some turns. Once the others are back it must be rebuilt, however long its own history has grown.
func TestBugCopyFromOneNodeKeepsItsFork(t *testing.T) {
	for _, forked := range []int{3, 100} {
		t.Run(fmt.Sprint(forked), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(1, `"shards": 1`)
				first := c.Nodes[0]
				fromOnePay(t, c, first, "first")
				old := first.CopyDisk()
				second, third := c.Add(), c.Add()
				second.Start()
				third.Start()
				time.Sleep(30 * time.Second)
				for i := range 10 {
					fromOnePay(t, c, first, fmt.Sprint("later-", i))
				}

				first.PowerOff()
				c.Net.Cut([]string{first.IP}, []string{second.IP, third.IP})
				first.FS = old
				first.Start()
				time.Sleep(10 * time.Second)
				for i := range forked {
					fromOnePay(t, c, first, fmt.Sprint("forked-", i))
				}
				c.Net.Heal()
				time.Sleep(30 * time.Second)
				for _, n := range c.Nodes {
					if paid, ok := fromOnePaid(c, n); !ok || paid != 11 {
						t.Errorf("%s shows %d cents (answered: %v), and the cluster's history has 11", n.Config.Name, paid, ok)
					}
				}
			})
		})
	}
}

// A cluster is founded on one node, whose folder is copied, and then grows to three. The copy is put back on
// the first node. Its roster has one member, and it is the only voter of its old Raft groups. It must neither
// answer a read nor acknowledge a turn, whether or not its machine still has the page.
func TestBugCopyFromOneNode(t *testing.T) { fromOneStory(t, false) }

func TestCopyFromOneNodeAfterAReboot(t *testing.T) { fromOneStory(t, true) }

func fromOneStory(t *testing.T, reboot bool) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		n1 := c.Nodes[0]
		fromOnePay(t, c, n1, "first")
		old := n1.CopyDisk()

		c.Add().Start()
		c.Add().Start()
		time.Sleep(time.Minute)
		for i := range 10 {
			fromOnePay(t, c, n1, fmt.Sprint("later-", i))
		}
		acknowledged := int64(11)

		c.Must(n1.Stop())
		time.Sleep(20 * time.Second)
		n1.FS = old
		if reboot {
			n1.Mapped.PowerOff()
		}
		n1.Start()
		stale := false
		for i := 0; i < 300; i++ { // a client that keeps trying, as those of a restarting node do
			time.Sleep(10 * time.Millisecond)
			if paid, ok := fromOnePaid(c, n1); ok && paid < acknowledged && !stale {
				stale = true
				t.Errorf("the old copy answered a read with %d cents, after %d had been acknowledged", paid, acknowledged)
			}
			if status, _ := fromOneAsk(c, n1, "POST", "/v1/actors/shipment/1/payment", fmt.Sprint("restored-", i)); status == http.StatusOK {
				acknowledged++
			}
		}

		time.Sleep(time.Minute)
		if paid, ok := fromOnePaid(c, c.Nodes[1]); !ok {
			t.Error("in the end the shipment cannot be read")
		} else if paid < acknowledged {
			t.Errorf("%d cents were acknowledged, and in the end the cluster has %d", acknowledged, paid)
		}
	})
}

// fromOneAsk makes one request of a node. It gives status 0 if there is no answer.
func fromOneAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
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

// fromOnePay pays one cent, and insists on an acknowledgement.
func fromOnePay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := fromOneAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// fromOnePaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func fromOnePaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := fromOneAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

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
