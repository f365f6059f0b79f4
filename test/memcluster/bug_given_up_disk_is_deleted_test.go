package memcluster_test

import (
	"encoding/json"
	"errors"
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
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A disk that a forced recovery has come after may hold what no other does, and must stay until an operator deletes it.
// That holds too if it comes back after the recovery, and is then condemned.
func TestBugGivenUpDiskIsDeleted(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		givenUpDiskPay(t, c, n1, 1, "on-all-three")
		time.Sleep(time.Second)
		c.Net.Cut([]string{n3.IP}, []string{n1.IP, n2.IP})
		time.Sleep(10 * time.Second)
		givenUpDiskPay(t, c, n1, 1, "on-two")

		// Two volumes fail to mount, and the operator recovers from the third.
		n1.PowerOff()
		n2.PowerOff()
		volume := n1.FS
		n1.FS, n2.FS = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.Net.Heal()
		n1.Start()
		n2.Start()
		time.Sleep(30 * time.Second)
		_, err := givenUpDiskRecover(c, n3)
		c.Must(err)
		time.Sleep(time.Minute)
		if paid, ok := givenUpDiskPaid(c, n3, 1); !ok || paid != 1 {
			t.Fatalf("the story failed: after the recovery %d cents are paid (read: %v)", paid, ok)
		}

		// One of them is mounted again. No other disk has its second payment.
		c.Must(n1.Stop())
		n1.FS = volume
		n1.Start()
		time.Sleep(2 * time.Minute)
		wantGivenUp(t, c, n1)
		c.Must(n1.Stop())
		startCorrupt(c, n1)
		time.Sleep(2 * time.Minute)
		stores, err := disk.ListCondemned(n1.FS, memcluster.Data)
		if err != nil || len(stores) != 1 {
			t.Fatalf("the story failed: %d disks are set aside: %v", len(stores), err)
		}
		if stores[0].Superseded {
			t.Errorf("%s has the only copy of an acknowledged turn, and is marked as one that may be deleted", stores[0].Path)
		}

		// Two later disks of that node are condemned, and it is rebuilt each time.
		for range 2 {
			c.Must(n1.Stop())
			f, err := n1.FS.Create(memcluster.Data+"/store-v2/CONDEMNED", vfs.WriteCategoryUnspecified)
			c.Must(err)
			_, err = io.WriteString(f, disk.ErrCorrupt.Error())
			c.Must(errors.Join(err, f.Close()))
			n1.Start()
			time.Sleep(2 * time.Minute)
		}
		if _, err := n1.FS.Stat(stores[0].Path); err != nil {
			t.Errorf("the node has deleted %s by itself", stores[0].Path)
		}
	})
}

// givenUpDiskRecover asks for a plan, and confirms it unless there is nothing to recover.
func givenUpDiskRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := givenUpDiskAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = givenUpDiskAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// givenUpDiskPay pays one cent, and insists on an acknowledgement.
func givenUpDiskPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := givenUpDiskAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// givenUpDiskPaid reads how many cents have been paid. A refusal gives !ok.
func givenUpDiskPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := givenUpDiskAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// givenUpDiskAsk makes one request of a node. It gives status 0 if there is no answer.
func givenUpDiskAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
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
