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
