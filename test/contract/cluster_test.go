package contract

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

const shortly = "1000" // a time-out for requests that cannot succeed

func TestFounding(t *testing.T) {
	t.Parallel()
	// A node whose disk is gone, and which has nobody to join, is a new node.
	node := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1}).Nodes[0]
	node.Kill()
	if err := node.EmptyDisk(); err != nil {
		t.Fatal(err)
	}
	restart(t, node)
	c := caller{T: t, url: node.URL}
	c.spec = c.describe()

	c.get("/readyz").expectCode(503, "unavailable")
	c.get("/v1/cluster").expect(200, `{"in_majority":false}`)
	c.get(pathOf("shipment/x"), "Keelhaul-Timeout-Ms", shortly).expectCode(503, "unavailable")
	c.get(pathOf("shipment/x")+"/history", "Keelhaul-Timeout-Ms", shortly).expectCode(503, "unavailable")
	c.get(pathOf("shipment/x")+"/placement").expectCode(503, "unavailable")
	c.send("shipment/x", "payment", "1", `{"cents":1}`, "Keelhaul-Timeout-Ms", shortly).expectCode(503, "unavailable")

	for _, body := range []string{``, `{"nodes":0}`, `{"nodes":1,"shards":-1}`, `{"nodes":1,"shards":1000000}`, `{"nodes":3,"replicas":2}`} {
		c.do("POST", "/v1/cluster/init", body).expectCode(400, "invalid")
	}
	c.do("POST", "/v1/cluster/init", `{"nodes":3}`, "Keelhaul-Timeout-Ms", shortly).expect(503, `{}`)

	init := exec.Command(clustertest.Build(t, "cmd/keelhaul"), "--url", node.URL, "init", "--nodes", "1", "--shards", "5")
	if output, err := init.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.do("POST", "/v1/cluster/init", `{"nodes":1}`).expectCode(409, "already_initialized")
	c.await("/readyz", `{}`)
	c.send("shipment/x", "payment", "1", `{"cents":1}`).expect(200, `{"position":1,"duplicate":false}`)
	c.await("/v1/cluster", `{"in_majority":true,"nodes":[{"state":"alive"}],"shards":{"total":5,"unavailable":0,"under_replicated":0}}`)
	c.get("/v1/cluster?brief=true").expect(200, `{"in_majority":true}`)
}

func TestLosingNodes(t *testing.T) {
	t.Parallel()
	const box = "shipment/x"
	nodes := clustertest.Start(t, cluster.Config{Nodes: 3, Shards: 6})
	placement, err := nodes.Placement(t.Context(), box)
	if err != nil {
		t.Fatal(err)
	}
	var others []*cluster.Node
	for _, n := range nodes.Nodes {
		if n.Name != placement.Host {
			others = append(others, n)
		}
	}
	c := caller{T: t, url: others[0].URL}
	c.spec = c.describe()
	c.do("POST", "/v1/cluster/init", `{"nodes":3}`).expectCode(409, "already_initialized")
	c.get("/v1/cluster/routes").expect(200, `{"shards":[{},{},{},{},{},{}]}`)
	c.send(box, "payment", "1", `{"cents":1}`).expect(200, `{"position":1}`)

	_, metrics := c.raw("GET", "/metrics", "")
	for line := range strings.Lines(string(metrics)) {
		if !strings.HasPrefix(line, "#") && !strings.HasPrefix(line, "keelhaul_") {
			t.Errorf("a metric's name must begin keelhaul_: %s", line)
		}
	}

	if err := nodes.Node(placement.Host).Terminate(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.await("/v1/cluster", `{"in_majority":true,"shards":{"total":6,"unavailable":0,"under_replicated":6}}`)
	c.send(box, "payment", "2", `{"cents":1}`).expect(200, `{"position":2}`)
	turns := c.get(pathOf(box)+"/history").expect(200, `{"turns":[{},{}]}`).objects("turns")
	if turns[0]["node"] != turns[1]["node"] && turns[0]["token"].(float64) >= turns[1]["token"].(float64) {
		t.Errorf("a new host must have a higher token: %v", turns)
	}

	others[1].Kill()
	c.await("/v1/cluster", `{"in_majority":false}`)
	c.get("/v1/cluster?brief=true").expect(200, `{"in_majority":false}`)
	c.get("/healthz").expect(200, `{}`)
	c.get("/readyz").expectCode(503, "minority")
	c.get(pathOf(box), "Keelhaul-Timeout-Ms", shortly).expectCode(503, "minority")
	c.send(box, "payment", "2", `{"cents":1}`, "Keelhaul-Timeout-Ms", shortly).expectCode(503, "minority")
	c.do("POST", "/v1/batch", batch(payment("x", "3", "")), "Keelhaul-Timeout-Ms", shortly).
		expect(200, `{"results":[{"status":503,"code":"minority"}]}`)

	restart(t, others[1])
	restart(t, nodes.Node(placement.Host))
	c.await("/readyz", `{}`)
	c.await(pathOf(box), `{"position":2,"state":{"paid_cents":2}}`)
}

func restart(t *testing.T, n *cluster.Node) {
	t.Helper()
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); n.Get(t.Context(), "/healthz", nil) != nil; time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("%s did not come up", n.Name)
		}
	}
}
