package memcluster_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A replica applies a split from its shard's log, whether or not its node has the table that ordered it.
// If that node is all that survives, a recovery must restart both halves from its replicas.
func TestBugRecoveryWithUnheardSplit(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		const shards, shipments = 12, 100
		c.Found(4, fmt.Sprint(`"shards": `, shards))
		first, survivor := c.Nodes[0], c.Nodes[3]
		for i := range shipments {
			unheardSplitPay(t, c, first, i, "paid")
		}
		time.Sleep(time.Second)

		// A fifth node makes the shards split. The survivor hears late from the directory's leader, and then all others are lost.
		c.Net.Degrade([]string{first.IP}, []string{survivor.IP}, memnet.Conditions{Delay: 300 * time.Millisecond})
		c.Add().Start()
		var view api.Cluster
		for began := time.Now(); view.Shards.Moving == 0; time.Sleep(time.Millisecond) {
			_, body := first.Get("/v1/cluster")
			if c.Must(json.Unmarshal([]byte(body), &view)); time.Since(began) > time.Minute {
				t.Fatal("the story failed: no shard split")
			}
		}
		time.Sleep(3 * time.Millisecond)
		for _, n := range c.Nodes {
			if n != survivor {
				n.PowerOff()
			}
		}
		time.Sleep(30 * time.Second)

		for range 2 {
			_, err := unheardSplitRecover(c, survivor)
			c.Must(err)
			time.Sleep(time.Minute)
		}
		silent := 0
		for i := range shipments {
			if _, ok := unheardSplitPaid(c, survivor, i); !ok {
				silent++
			}
		}
		if silent > 0 {
			t.Errorf("after two recoveries, %d of %d shipments cannot be read", silent, shipments)
		}
	})
}

// unheardSplitRecover asks for a plan, and confirms it unless there is nothing to recover.
func unheardSplitRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := unheardSplitAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = unheardSplitAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// unheardSplitPay pays one cent, and insists on an acknowledgement.
func unheardSplitPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := unheardSplitAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// unheardSplitPaid reads how many cents have been paid. A refusal gives !ok.
func unheardSplitPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := unheardSplitAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// unheardSplitAsk makes one request of a node. It gives status 0 if there is no answer.
func unheardSplitAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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
