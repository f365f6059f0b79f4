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
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
)

// A node falls silent just as the cluster's shards are told to split. Then the other two
// replicas of an upper half are lost, and the sleeper's disk alone has that half's payments.
func TestRecoverKeepsTheRowsOfASurvivorThatMissedSplits(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, loseAnUpperHalf)
}

// watch polls a node's document until it is as wanted.
func watch[D any](t *testing.T, n *memcluster.Node, path string, every time.Duration, wanted func(D) bool) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(every) {
		var document D
		_, body := n.Get(path)
		if must.Do(t, json.Unmarshal([]byte(body), &document)); wanted(document) {
			return
		} else if time.Since(began) > 2*time.Minute {
			t.Fatalf("%s stays %s", path, body)
		}
	}
}

func loseAnUpperHalf(t *testing.T, c *memcluster.Cluster) {
	const shards, shipments = 16, 300
	c.Found(4, fmt.Sprint(`"shards": `, shards))
	for i := range shipments {
		_, err := c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(i), Name: "payment", Body: []byte(`{"cents":75}`)})
		c.Must(err)
	}

	// With slow links between the nodes, the test sees the order to split before they do.
	first, sleeper, newcomer := c.Nodes[0], c.Nodes[2], c.Add()
	var ips []string
	for _, n := range c.Nodes {
		ips = append(ips, n.IP)
	}
	c.Net.Degrade(ips, ips, memnet.Conditions{Delay: 5 * time.Millisecond})
	newcomer.Start()
	watch(t, first, "/v1/cluster", time.Millisecond, func(view api.Cluster) bool { return view.Shards.Moving > 0 })
	c.Net.Freeze(sleeper.IP)
	time.Sleep(10 * time.Second)

	var doomed []string
	watch(t, newcomer, "/v1/cluster/routes", 20*time.Millisecond, func(routes api.Routes) bool {
		return slices.ContainsFunc(routes.Shards, func(r api.Route) bool {
			doomed = r.Replicas
			return r.Shard > shards && slices.Contains(doomed, sleeper.Config.Name) && !slices.Contains(doomed, newcomer.Config.Name)
		})
	})
	victims := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *memcluster.Node) bool { return !slices.Contains(doomed, n.Config.Name) })
	for _, n := range victims {
		c.Net.Crash(n.IP)
	}
	for _, n := range victims {
		_ = n.Stop() // it has no network left
	}
	time.Sleep(10 * time.Second)
	sleeper.Config.Join = []string{newcomer.Config.Listen}
	sleeper.Start()
	time.Sleep(20 * time.Second)

	post := func(path, body string) (answer []byte) {
		response, err := c.HTTP.Post(sleeper.URL+path, "application/json", strings.NewReader(body))
		c.Must(err)
		defer response.Body.Close()
		if answer, _ = io.ReadAll(response.Body); response.StatusCode >= http.StatusInternalServerError {
			t.Fatalf("%s: %s", path, answer)
		}
		return answer
	}
	post("/v1/cluster/vouch", "{}") // if nobody is left to speak for its disk
	time.Sleep(20 * time.Second)
	var plan api.Recovery
	c.Must(json.Unmarshal(post("/v1/cluster/recover", "{}"), &plan))
	if answer := post("/v1/cluster/recover", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm)); json.Unmarshal(answer, &plan) != nil || !plan.Done {
		t.Fatalf("recover: %s", answer)
	}
	if !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.SplitFrom != 0 }) {
		t.Errorf("no shard restarts from the one that it was split from: %+v", plan)
	}
	time.Sleep(time.Minute)

	lost := 0
	for i := range shipments {
		if status, body := newcomer.Get(fmt.Sprint("/v1/actors/shipment/", i)); status != http.StatusOK {
			t.Fatalf("shipment %d: %s", i, body)
		} else if !strings.Contains(body, `"paid_cents":75`) {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d payments are lost", lost, shipments)
	}
}
