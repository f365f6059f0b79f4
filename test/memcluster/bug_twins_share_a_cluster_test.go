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
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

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
