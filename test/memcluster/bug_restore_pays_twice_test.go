package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// docs/backup.md tells clients to send again all that they sent since the backup began. A message that is sent again
// under its old id must make its call under the old key, or Parcelwise's customer is debited twice.
func TestBugRestorePaysTwice(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var mu sync.Mutex
		debits := map[string]int64{} // by key
		services, err := actor.Services(freight.Payments.Provide(func(_ context.Context, key string, d freight.Debit) (freight.DebitReceipt, error) {
			mu.Lock()
			defer mu.Unlock()
			debits[key] = d.Cents
			return freight.DebitReceipt{}, nil
		}, actor.Limits{}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Found(3, `"shards": 2`)
		send := func(path, id, body string) {
			if status, answer := paysTwiceAsk(c, c.Nodes[0], "POST", "/v1/actors/"+path, id, body); status != http.StatusOK {
				t.Fatalf("the story failed: %s: %s", path, answer)
			}
			time.Sleep(5 * time.Second)
		}
		send("shipment/1/customs_fee", "fee", `{"account": "acme", "cents": 500}`)

		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		reach := func() *backup.Cluster { return &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP} }
		_, err = backup.Take(t.Context(), reach(), store, backup.Options{})
		c.Must(err)
		send("account/acme/settle", "settle-1", "{}")

		for _, n := range c.Nodes {
			n.PowerOff()
			n.FS = vfs.NewCrashableMem()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(5 * time.Second)
		found := func(_ context.Context, request api.Init) error {
			body, _ := json.Marshal(request)
			if status, answer := paysTwiceAsk(c, c.Nodes[0], "POST", "/v1/cluster/init", "", string(body)); status != http.StatusOK {
				return fmt.Errorf("init: %s", answer)
			}
			return nil
		}
		_, err = backup.Restore(t.Context(), store, backup.Target{Cluster: reach(), Shape: api.Init{Nodes: 3}, Found: found, ReleaseCalls: true}, backup.Options{})
		c.Must(err)
		time.Sleep(10 * time.Second)
		send("account/acme/settle", "settle-1", "{}")

		mu.Lock()
		defer mu.Unlock()
		if len(debits) != 1 {
			t.Errorf("one fee of 500 cents and one id for its settlement, and the provider has made these debits: %v", debits)
		}
	})
}

// paysTwiceAsk makes one request of a node. It gives status 0 if there is no answer.
func paysTwiceAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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
