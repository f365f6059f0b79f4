package memcluster_test

import (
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

// oldDisksCall makes one request about a shipment or the cluster. It gives status 0 if there is no answer.
func oldDisksCall(c *memcluster.Cluster, n *memcluster.Node, path, body string) int {
	request, _ := http.NewRequest("POST", n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
		request.Header.Set("Idempotency-Key", time.Now().Format(time.RFC3339Nano))
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func oldDisksPay(c *memcluster.Cluster, n *memcluster.Node) bool {
	return oldDisksCall(c, n, "/v1/actors/shipment/1/payment", `{"cents": 1}`) == http.StatusOK
}

func oldDisksSays(t *testing.T, n *memcluster.Node, want string) {
	t.Helper()
	if status, why := n.Get("/readyz"); (status == http.StatusOK) != (want == "") || !strings.Contains(why, want) {
		t.Fatalf("%s says %d %s, want %q", n.Config.Name, status, why, want)
	}
}

// Every page proves that its disk is old. Only an operator may give up the turns that are gone.
func TestClusterWhoseDisksAllWentBackWaitsForAnOperator(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		var copies []vfs.FS
		for _, n := range c.Nodes {
			copies = append(copies, n.CopyDisk())
		}
		if !oldDisksPay(c, c.Nodes[0]) {
			t.Fatal("the story failed: no payment")
		}
		for i, n := range c.Nodes {
			n.Kill()
			n.FS = copies[i]
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(time.Minute)
		for _, n := range c.Nodes {
			oldDisksSays(t, n, "`keelhaul recover --old-folders`")
			if oldDisksPay(c, n) {
				t.Fatal("old disks acknowledged a turn")
			}
		}
		if status := oldDisksCall(c, c.Nodes[0], "/v1/cluster/vouch", "{}"); status != http.StatusConflict {
			t.Fatalf("a vouch for a disk that is known to be old gets %d", status)
		}
		refusesToRecover(t, c, c.Nodes[0], "--old-folders")
		goBack(t, c, c.Nodes[0])
		if !oldDisksPay(c, c.Nodes[0]) {
			t.Fatal("no answer after the operator's word")
		}
	})
}

// Half of the roster clears the disk of a node that has rebooted, but its shard has one more witness.
func TestRebootBesideAnAbsentReplicaSaysWhomItWaitsFor(t *testing.T) {
	for _, end := range []string{"it returns", "vouch"} {
		t.Run(end, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 1`)
				_, placement := c.Nodes[0].Get("/v1/actors/shipment/1/placement")
				var replicas []*memcluster.Node
				for _, n := range c.Nodes {
					if strings.Contains(placement, `"`+n.Config.Name+`"`) {
						replicas = append(replicas, n)
					}
				}
				absent, rebooted := replicas[0], replicas[1]
				absent.PowerOff()
				for _, stop := range []func(){rebooted.PowerOff, rebooted.Kill} { // a restart does not end the wait
					stop()
					rebooted.Start()
					time.Sleep(10 * time.Second)
					oldDisksSays(t, rebooted, "it waits for "+absent.Config.Name+"; start those nodes")
					if oldDisksPay(c, rebooted) {
						t.Fatal("a turn was committed with a replica that is unsure")
					}
				}

				if end == "vouch" {
					oldDisksCall(c, rebooted, "/v1/cluster/vouch", "{}")
				} else {
					absent.Start()
				}
				time.Sleep(5 * time.Second)
				absent.PowerOff()
				rebooted.Kill() // and once it has ended, a restart does not bring it back
				rebooted.Start()
				time.Sleep(10 * time.Second)
				oldDisksSays(t, rebooted, "")
				if !oldDisksPay(c, rebooted) {
					t.Fatal("the shard does not answer")
				}
			})
		})
	}
}
