package memcluster_test

import (
	"bytes"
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
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Pebble's OPTIONS file holds no data, so a wrong bit in it must cost none, even on a shard's only replica.
func TestBugOptionsFileForfeitsDisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"replicas": 1`)
		optionsFilePay(t, c, c.Nodes[0], 1, "paid")
		keeper := optionsFileReplicas(c, c.Nodes[0], 1)[0]
		other := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n != keeper })]
		c.Must(keeper.Stop())

		const store = memcluster.Data + "/store-v2/"
		names, err := keeper.FS.List(store)
		c.Must(err)
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") })]
		f, err := keeper.FS.OpenReadWrite(store+name, vfs.WriteCategoryUnspecified)
		c.Must(err)
		text, err := io.ReadAll(f)
		c.Must(err)
		_, err = f.WriteAt([]byte{'=' ^ 1}, int64(bytes.IndexByte(text, '=')))
		c.Must(errors.Join(err, f.Sync(), f.Close()))

		for range 2 { // as a supervisor would
			keeper.Start()
			time.Sleep(20 * time.Second)
			_ = keeper.Stop()
		}
		keeper.Start()
		time.Sleep(20 * time.Second)
		plan, err := optionsFileRecover(c, other)
		c.Must(err)
		time.Sleep(time.Minute)
		if paid, ok := optionsFilePaid(c, other, 1); !ok || paid != 1 {
			t.Errorf("with one bit of %s flipped, %d cents are paid (read: %v); the plan was %+v", name, paid, ok, plan.Shards)
		}
	})
}

// optionsFileRecover asks for a plan, and confirms it unless there is nothing to recover.
func optionsFileRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := optionsFileAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = optionsFileAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// optionsFileReplicas lists the nodes that keep a shipment, by n's table.
func optionsFileReplicas(c *memcluster.Cluster, n *memcluster.Node, shipment int) (nodes []*memcluster.Node) {
	var p api.Placement
	_, body := n.Get(fmt.Sprintf("/v1/actors/shipment/%d/placement", shipment))
	c.Must(json.Unmarshal([]byte(body), &p))
	for _, name := range p.Replicas {
		nodes = append(nodes, c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })])
	}
	return nodes
}

// optionsFilePay pays one cent, and insists on an acknowledgement.
func optionsFilePay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := optionsFileAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// optionsFilePaid reads how many cents have been paid. A refusal gives !ok.
func optionsFilePaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := optionsFileAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// optionsFileAsk makes one request of a node. It gives status 0 if there is no answer.
func optionsFileAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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
