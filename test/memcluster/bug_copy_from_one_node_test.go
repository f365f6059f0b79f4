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
)

// A cluster is founded on one node, whose folder is copied, and then grows to three. The copy is put back on
// the first node. Its roster has one member, and it is the only voter of its old Raft groups. It must neither
// answer a read nor acknowledge a turn, whether or not its machine still has the page.
func TestBugCopyFromOneNode(t *testing.T) { fromOneStory(t, false) }

func TestCopyFromOneNodeAfterAReboot(t *testing.T) { fromOneStory(t, true) }

func fromOneStory(t *testing.T, reboot bool) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		n1 := c.Nodes[0]
		fromOnePay(t, c, n1, "first")
		old := n1.CopyDisk()

		c.Add().Start()
		c.Add().Start()
		time.Sleep(time.Minute)
		for i := range 10 {
			fromOnePay(t, c, n1, fmt.Sprint("later-", i))
		}
		acknowledged := int64(11)

		c.Must(n1.Stop())
		time.Sleep(20 * time.Second)
		n1.FS = old
		if reboot {
			n1.Mapped.PowerOff()
		}
		n1.Start()
		stale := false
		for i := 0; i < 300; i++ { // a client that keeps trying, as those of a restarting node do
			time.Sleep(10 * time.Millisecond)
			if paid, ok := fromOnePaid(c, n1); ok && paid < acknowledged && !stale {
				stale = true
				t.Errorf("the old copy answered a read with %d cents, after %d had been acknowledged", paid, acknowledged)
			}
			if status, _ := fromOneAsk(c, n1, "POST", "/v1/actors/shipment/1/payment", fmt.Sprint("restored-", i)); status == http.StatusOK {
				acknowledged++
			}
		}

		time.Sleep(time.Minute)
		if paid, ok := fromOnePaid(c, c.Nodes[1]); !ok {
			t.Error("in the end the shipment cannot be read")
		} else if paid < acknowledged {
			t.Errorf("%d cents were acknowledged, and in the end the cluster has %d", acknowledged, paid)
		}
	})
}

// fromOneAsk makes one request of a node. It gives status 0 if there is no answer.
func fromOneAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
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

// fromOnePay pays one cent, and insists on an acknowledgement.
func fromOnePay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := fromOneAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// fromOnePaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func fromOnePaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := fromOneAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}
