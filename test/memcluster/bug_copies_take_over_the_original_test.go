package memcluster_test

import (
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
