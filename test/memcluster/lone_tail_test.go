package memcluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A cluster of one loses power, and so has no page and no record of a close. Its last frames then read as blank.
func TestLoneNodeMissesABlankTailAfterAPowerCut(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		n := c.Nodes[0]
		for i := range 5 {
			twinsPay(t, c, n, 1, fmt.Sprint("payment-", i))
		}
		n.PowerOff()
		sound := n.CopyDisk()

		const store = memcluster.Data + "/store-v2/"
		names, err := n.FS.List(store)
		c.Must(err)
		for _, name := range names {
			f, err := n.FS.OpenReadWrite(store+name, vfs.WriteCategoryUnspecified)
			c.Must(err)
			content, err := io.ReadAll(f)
			c.Must(err)
			if at := bytes.Index(content, []byte("payment-4")); at >= 0 && strings.HasPrefix(name, "wal-") {
				at &^= 4095
				_, err = f.WriteAt(make([]byte, len(content)-at), int64(at))
				c.Must(err)
			}
			c.Must(f.Close())
		}
		n.Start()
		time.Sleep(10 * time.Second)
		if paid, ok := twinsPaid(c, n, 1); ok {
			t.Fatalf("the node is ready, and has %d cents of the 5 that it acknowledged", paid)
		}
		if err := n.Stop(); err == nil || !strings.Contains(err.Error(), "the log is damaged") {
			t.Errorf("it ends with %v", err)
		}

		n.FS = sound
		n.Start()
		time.Sleep(10 * time.Second)
		if paid, _ := twinsPaid(c, n, 1); paid != 5 {
			t.Errorf("without the damage it has %d cents", paid)
		}
	})
}

// A cluster of one is stopped cleanly, and its newest segment is then cut short, as by a copy that was
// interrupted. The node must not serve without the turns that lay beyond the cut.
func TestBugLoneNodeForgetsItsTail(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		n := c.Nodes[0]
		const acknowledged = 200
		for i := range acknowledged {
			loneTailPay(t, c, n, fmt.Sprint("payment-", i))
		}
		c.Must(n.Stop())

		const store = memcluster.Data + "/store-v2/"
		names, err := n.FS.List(store)
		c.Must(err)
		for _, name := range names {
			if !strings.HasPrefix(name, "wal-") {
				continue
			}
			f, err := n.FS.Open(store + name)
			c.Must(err)
			content, err := io.ReadAll(f)
			c.Must(err)
			c.Must(f.Close())
			if at := bytes.Index(content, []byte("payment-20")); at >= 0 {
				f, err = n.FS.Create(store+name, vfs.WriteCategoryUnspecified)
				c.Must(err)
				_, err = f.Write(content[:at&^4095])
				c.Must(err)
				c.Must(f.Close())
			}
		}

		n.Start()
		time.Sleep(time.Minute)
		if paid, ok := loneTailPaid(c, n); ok && paid != acknowledged { // to refuse would be right
			t.Errorf("the node is ready, and has %d cents of the %d that it acknowledged", paid, acknowledged)
		}
	})
}

// loneTailAsk makes one request of a node. It gives status 0 if there is no answer.
func loneTailAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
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

// loneTailPay pays one cent, and insists on an acknowledgement.
func loneTailPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := loneTailAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// loneTailPaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func loneTailPaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := loneTailAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}
