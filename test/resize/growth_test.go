package resize_test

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

// A peer that was admitted while a node was down has no record of it, and gets none until the node is trusted.
// A node that slept through the cluster's growth must come back all the same, and its shards with it.
func TestBugNodeThatSleptThroughGrowth(t *testing.T) {
	types := []actor.Definition{freight.Shipments, freight.Accounts}
	t.Run("one of three is down, and two join", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) { sleepThroughGrowth(t, c, 3, 1, 2) })
	})
	t.Run("two of five are down, and four join", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) { sleepThroughGrowth(t, c, 5, 2, 4) })
	})
}

func sleepThroughGrowth(t *testing.T, c *memcluster.Cluster, founders, down, joining int) {
	c.Found(founders)
	sleepers := c.Nodes[founders-down : founders]
	for _, n := range sleepers {
		n.Kill()
	}
	time.Sleep(5 * time.Second)
	for range joining {
		c.Add().Start()
	}
	time.Sleep(25 * time.Second)
	for _, n := range sleepers {
		n.Start()
	}
	time.Sleep(3 * time.Minute)

	for _, n := range sleepers {
		if status, body := n.Get("/readyz"); status != http.StatusOK {
			t.Errorf("3 minutes after its restart, with every node running, %s says %s", n.Config.Name, strings.TrimSpace(body))
		}
	}
	waiting := 0
	for i := range 100 {
		if status, _ := c.Nodes[0].Get(fmt.Sprint("/v1/actors/shipment/", i)); status >= http.StatusInternalServerError {
			waiting++
		}
	}
	if waiting > 0 {
		t.Errorf("%d of 100 actors are unavailable", waiting)
	}
}

// A node that advertises a wrong address (a container's own, say) gets no seat, and is told why. It would
// count as dead, and a few such seats would leave the working nodes no majority, even to remove them.
func TestBugUnreachableNewcomersStopTheCluster(t *testing.T) {
	types := []actor.Definition{freight.Shipments, freight.Accounts}
	t.Run("three join three", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
			c.Found(3)
			addUnreachableNodes(t, c, 3)
		})
	})
	t.Run("one is to replace a dead node of three", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
			c.Found(3)
			c.Nodes[2].PowerOff()
			time.Sleep(15 * time.Second)
			addUnreachableNodes(t, c, 1)
		})
	})
}

func addUnreachableNodes(t *testing.T, c *memcluster.Cluster, count int) {
	first := c.Nodes[0]
	if status, body := first.Get("/v1/actors/shipment/1"); status >= http.StatusInternalServerError {
		t.Fatalf("before the newcomers: %s", body)
	}
	var newcomers []*memcluster.Node
	for i := range count {
		n := c.Add()
		n.Config.Advertise = fmt.Sprintf("172.17.0.%d:7000", 2+i) // nobody listens there
		n.Start()
		newcomers = append(newcomers, n)
	}
	time.Sleep(time.Minute)
	for _, n := range newcomers { // the operator sees the mistake
		if _, why := n.Get("/readyz"); !strings.Contains(why, "--advertise") {
			t.Errorf("%s does not say what is wrong: %s", n.Config.Name, why)
		}
		_ = n.Stop()
	}
	time.Sleep(time.Minute)

	status, body := first.Get("/v1/actors/shipment/1")
	if status < http.StatusInternalServerError {
		return
	}
	var view api.Cluster
	_, document := first.Get("/v1/cluster")
	c.Must(json.Unmarshal([]byte(document), &view))
	t.Errorf("a minute after the newcomers were stopped, the roster has %d nodes, and a read gets %d %s", len(view.Nodes), status, strings.TrimSpace(body))
	response, err := c.HTTP.Post(first.URL+"/v1/cluster/nodes", "application/json", strings.NewReader(`{"action": "remove", "name": "n4"}`))
	c.Must(err)
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	t.Errorf("node remove n4: %d %s", response.StatusCode, answer)
}

// A replica moves within its zone, and that zone is lost while both it and its successor are voters.
// The shard must keep its quorum, also when a second newcomer of the same move is slow to copy.
func TestBugZoneLossDuringMove(t *testing.T) {
	types := []actor.Definition{freight.Shipments, freight.Accounts}
	t.Run("one node is drained", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) { loseZoneDuringDrain(t, c, false) })
	})
	t.Run("two are drained, and one successor copies slowly", func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) { loseZoneDuringDrain(t, c, true) })
	})
}

func loseZoneDuringDrain(t *testing.T, c *memcluster.Cluster, two bool) {
	var all, zoneA, rest []string
	for i := range 6 { // n1 and n4 are zone a, n2 and n5 zone b, n3 and n6 zone c
		n := c.Add()
		n.Config.Zone = string(rune('a' + i%3))
		if all = append(all, n.IP); i%3 == 0 {
			zoneA = append(zoneA, n.IP)
		} else {
			rest = append(rest, n.IP)
		}
	}
	c.Found(6, `"shards": 24`)
	via := c.Nodes[2]
	drain := func(name string) {
		response, err := c.HTTP.Post(via.URL+"/v1/cluster/nodes", "application/json", strings.NewReader(`{"action": "drain", "name": "`+name+`"}`))
		c.Must(err)
		defer response.Body.Close()
		if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			t.Fatalf("drain %s: %s", name, answer)
		}
	}
	routes := func() (r api.Routes) {
		_, body := via.Get("/v1/cluster/routes")
		c.Must(json.Unmarshal([]byte(body), &r))
		return r
	}

	if two {
		// The distance stands in for a large shard: a copy to n5 takes some round trips.
		c.Net.Degrade(all, all[4:5], memnet.Conditions{Delay: 400 * time.Millisecond})
		drain("n2")
	}
	drain("n1")
	// Zone a fails when a shard is seen with both n1 and n4 as voters, or else once the drain is long over.
	inBoth := func(r api.Route) bool { return slices.Contains(r.Replicas, "n1") && slices.Contains(r.Replicas, "n4") }
	for began := time.Now(); !slices.ContainsFunc(routes().Shards, inBoth) && time.Since(began) < 20*time.Second; {
		time.Sleep(5 * time.Millisecond)
	}
	if two {
		time.Sleep(500 * time.Millisecond) // no luck is needed here
	}
	c.Net.Heal()
	c.Net.Cut(zoneA, rest)
	time.Sleep(time.Minute)

	waiting := map[string]int{}
	for i := range 200 {
		if status, body := via.Get(fmt.Sprint("/v1/actors/shipment/", i)); status >= http.StatusInternalServerError {
			waiting[strings.TrimSpace(body)]++
		}
	}
	for body, n := range waiting {
		t.Errorf("a minute after one zone of three was lost, %d of 200 actors get %s", n, body)
	}
	c.Net.Heal()
}
