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

// A process that has gone back in time together with its disk, as when a virtual machine is reverted to a
// snapshot with its memory, must not vote with peers that hold the proof against it.
//
// A process cannot be copied here, so the snapshot is the original, cut off from everybody, and its life after the
// snapshot is played by a node on a copy of its disk. That is also what happens when a frozen machine is
// replaced from a copy of its volume, and thaws later.
func TestBugRunningNodeIsNeverChecked(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		snapshot, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		neverCheckedPay(t, c, n2, "before")
		time.Sleep(time.Second)

		later := c.Add()
		later.Config.Name = snapshot.Config.Name
		c.Net.Cut([]string{snapshot.IP}, []string{n2.IP, n3.IP, later.IP})
		time.Sleep(30 * time.Second)
		later.FS = snapshot.CopyDisk()
		later.Start()
		time.Sleep(20 * time.Second)
		for i := range 10 { // n3 hears, and saves, numbers far above the snapshot's
			neverCheckedPay(t, c, later, fmt.Sprint("all-three-", i))
		}
		time.Sleep(10 * time.Second)

		n3.Kill()
		time.Sleep(10 * time.Second)
		for i := range 10 {
			neverCheckedPay(t, c, later, fmt.Sprint("without-n3-", i))
		}
		const acknowledged = 21

		// The machine is reverted while n2 is away. n3 restarts.
		later.PowerOff()
		c.Net.Heal()
		c.Net.Cut([]string{n2.IP}, []string{snapshot.IP, n3.IP})
		n3.Start()
		time.Sleep(time.Minute)
		if paid, ok := neverCheckedPaid(c, n3); ok && paid != acknowledged {
			t.Errorf("a read shows %d cents, after %d were acknowledged", paid, acknowledged)
		}

		c.Net.Heal()
		time.Sleep(2 * time.Minute)
		if paid, ok := neverCheckedPaid(c, n3); !ok {
			t.Error("two minutes after the heal the shipment cannot be read")
		} else if paid != acknowledged {
			t.Errorf("after the heal the cluster has %d cents of the %d that were acknowledged", paid, acknowledged)
		}
	})
}

// neverCheckedAsk makes one request of a node. It gives status 0 if there is no answer.
func neverCheckedAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id string) (status int, body []byte) {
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

// neverCheckedPay pays one cent, and insists on an acknowledgement.
func neverCheckedPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, id string) {
	t.Helper()
	for range 30 {
		if status, _ := neverCheckedAsk(c, n, "POST", "/v1/actors/shipment/1/payment", id); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// neverCheckedPaid reads how many cents have been paid. A refusal is no wrong answer, and gives !ok.
func neverCheckedPaid(c *memcluster.Cluster, n *memcluster.Node) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := neverCheckedAsk(c, n, "GET", "/v1/actors/shipment/1", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}
