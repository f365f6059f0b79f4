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
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var twinsTypes = []actor.Definition{freight.Shipments, freight.Accounts}

// twinsOf returns nodes at new addresses, not started, on copies of these nodes' disks. They join each other.
func twinsOf(c *memcluster.Cluster, nodes ...*memcluster.Node) (copies []*memcluster.Node) {
	var join []string
	for _, original := range nodes {
		n := c.Add()
		n.Config.Name, n.FS = original.Config.Name, original.CopyDisk()
		copies, join = append(copies, n), append(join, n.Config.Listen)
	}
	for _, n := range copies {
		n.Config.Join = join
	}
	return copies
}

func twinsIPs(nodes []*memcluster.Node) (ips []string) {
	for _, n := range nodes {
		ips = append(ips, n.IP)
	}
	return ips
}

// twinsLedger is one cluster's count of the cents that it has acknowledged.
type twinsLedger struct {
	t     *testing.T
	c     *memcluster.Cluster
	name  string
	cents int64
}

// check pays through each node, which must then read exactly what this cluster has acknowledged.
func (l *twinsLedger) check(when string, nodes ...*memcluster.Node) {
	l.t.Helper()
	for _, n := range nodes {
		twinsPay(l.t, l.c, n, 1, fmt.Sprint(l.name, l.cents))
		l.cents++
		if paid, ok := twinsPaid(l.c, n, 1); !ok || paid != l.cents {
			l.t.Fatalf("%s, %s of the %s reads %d cents (%v) of %d", when, n.Config.Name, l.name, paid, ok, l.cents)
		}
		if stores, _ := disk.ListCondemned(n.FS, memcluster.Data); len(stores) > 0 {
			l.t.Fatalf("%s, %s of the %s has set its disk aside: %s", when, n.Config.Name, l.name, stores[0].Reason)
		}
	}
}

// A copy that is in reach must not stand in for an original that is down, nor the other way round.
// That holds even though it has moved again, and has admitted a node that the original never met.
func TestClusterAndItsCopyStayApartThroughRestarts(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		originals, ours := slices.Clone(c.Nodes), &twinsLedger{t, c, "original", 0}
		ours.check("at first", originals...)
		copies, theirs := twinsOf(c, originals...), &twinsLedger{t, c, "copy", ours.cents}
		ours.check("after the snapshots", originals...)

		c.Net.Cut(twinsIPs(originals), []string{"10.0.0.4", "10.0.0.5", "10.0.0.6", "10.0.0.7", "10.0.0.8"})
		for _, n := range copies {
			n.Start()
		}
		time.Sleep(10 * time.Second)
		copies[1].Kill()
		copies[1] = twinsOf(c, copies[1])[0]
		copies = append(copies, c.Add())
		copies[3].Config.Name = "staging"
		for _, n := range []*memcluster.Node{copies[1], copies[3]} {
			n.Config.Join = []string{copies[0].Config.Listen, originals[0].Config.Listen}
			n.Start()
		}
		time.Sleep(20 * time.Second)
		for range 5 {
			theirs.check("behind the firewall", copies...)
		}
		c.Net.Heal()
		time.Sleep(10 * time.Second)

		for i := range 3 {
			for _, side := range [][]*memcluster.Node{originals, copies} {
				side[i].Kill()
				for _, n := range slices.Concat(originals, copies) {
					c.Net.Reset(n.IP)
				}
				time.Sleep(10 * time.Second)
				others := func(nodes []*memcluster.Node) []*memcluster.Node {
					return slices.DeleteFunc(slices.Clone(nodes), func(n *memcluster.Node) bool { return n == side[i] })
				}
				ours.check("with one down", others(originals)...)
				theirs.check("with one down", others(copies)...)
				side[i].Start()
				time.Sleep(10 * time.Second)
				ours.check("after a restart", originals...)
				theirs.check("after a restart", copies...)
			}
		}

		for _, n := range originals {
			n.PowerOff()
		}
		time.Sleep(10 * time.Second)
		for _, n := range originals {
			n.Start()
			time.Sleep(10 * time.Second)
		}
		ours.check("after a power cut", originals...)
		theirs.check("after the original's power cut", copies...)
	})
}

// On an idle cluster a copy lacks nothing. It still must not take a running node's place.
func TestCopyOfARunningNodeIsToldWhyItWaits(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		originals, ours := slices.Clone(c.Nodes), &twinsLedger{t, c, "original", 0}
		ours.check("at first", originals...)
		time.Sleep(10 * time.Second)
		twin := twinsOf(c, originals[2])[0]
		twin.Start()
		time.Sleep(20 * time.Second)
		if _, body := twin.Get("/readyz"); !strings.Contains(body, "two processes run as n3") {
			t.Errorf("the copy says %s", body)
		}
		if _, body := originals[0].Get("/v1/cluster"); strings.Contains(body, twin.IP) {
			t.Errorf("the cluster has taken it in: %s", body)
		}
		ours.check("beside the copy", originals...)
	})
}

// What keeps copies out must let nodes move, even if all do, and the power fails before the roster knows.
func TestNodesThatMoveAreNoTwins(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		nodes, ours := slices.Clone(c.Nodes), &twinsLedger{t, c, "cluster", 0}
		for range 8 { // more moves than a profile holds
			ours.check("before a move", nodes...)
			nodes[2].Kill()
			nodes[2] = twinsOf(c, nodes[2])[0]
			nodes[2].Start()
			began := time.Now()
			for status := 0; status != 200; status, _ = nodes[2].Get("/readyz") {
				if time.Sleep(100 * time.Millisecond); time.Since(began) > 10*time.Second {
					t.Fatal("a node that has moved is not ready")
				}
			}
			t.Log("ready after", time.Since(began))
		}
		for _, up := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond, time.Second, 2 * time.Second} {
			for _, n := range nodes {
				n.Kill()
			}
			nodes = twinsOf(c, nodes...)
			for _, then := range []func(*memcluster.Node){(*memcluster.Node).Start, (*memcluster.Node).PowerOff, (*memcluster.Node).Start} {
				for _, n := range nodes {
					then(n)
				}
				time.Sleep(up)
			}
			time.Sleep(10 * time.Second)
			ours.check(fmt.Sprint("with a power cut ", up, " after all have moved"), nodes...)
		}
	})
}

// Snapshots of a running cluster's three folders are started behind a firewall, as for staging, and there clear each other.
// Later they can reach the originals. The originals' clients must never be served from the copies' history.
func TestBugTwinsShareACluster(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		originals := slices.Clone(c.Nodes)
		twinsPay(t, c, originals[0], 1, "before")
		time.Sleep(10 * time.Second)
		for _, original := range originals {
			n := c.Add()
			n.Config.Name, n.FS = original.Config.Name, original.CopyDisk()
			n.Config.Join = []string{"10.0.0.1:7000", "10.0.0.4:7000", "10.0.0.5:7000"}
		}
		copies := c.Nodes[3:]
		acknowledged := int64(1)
		for i := range 10 {
			twinsPay(t, c, originals[0], 1, fmt.Sprint("after-", i))
			acknowledged++
		}
		time.Sleep(time.Minute)

		c.Net.Cut([]string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, []string{"10.0.0.4", "10.0.0.5", "10.0.0.6"})
		for _, n := range copies {
			n.Start()
		}
		time.Sleep(time.Minute)
		c.Net.Heal()
		c.Net.SetConditions(memnet.Conditions{Delay: 5 * time.Millisecond})
		time.Sleep(time.Minute)
		c.Net.Reset(originals[1].IP)

		// The clients know only the originals. A refusal is no wrong answer.
		for i := 0; i < 120 && !t.Failed(); i++ {
			time.Sleep(500 * time.Millisecond)
			via := originals[i%3]
			if paid, ok := twinsPaid(c, via, 1); ok && paid < acknowledged {
				t.Errorf("%d cents were acknowledged, and the original %s reads %d", acknowledged, via.Config.Name, paid)
			}
			if status, _ := twinsAsk(c, via, "POST", "/v1/actors/shipment/1/payment", fmt.Sprint("meanwhile-", i), `{"cents": 1}`); status == http.StatusOK {
				acknowledged++
			}
		}
		for _, n := range copies {
			n.Kill()
		}
		time.Sleep(2 * time.Minute)
		if paid, ok := twinsPaid(c, originals[0], 1); ok && paid < acknowledged {
			t.Errorf("the originals acknowledged %d cents, and with the copies gone they have %d", acknowledged, paid)
		}
	})
}

// twinsPay pays one cent, and insists on an acknowledgement.
func twinsPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := twinsAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// twinsPaid reads how many cents have been paid. A refusal gives !ok.
func twinsPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := twinsAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// twinsAsk makes one request of a node. It gives status 0 if there is no answer.
func twinsAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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
