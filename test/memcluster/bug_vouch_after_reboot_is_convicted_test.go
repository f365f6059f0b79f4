package memcluster_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

const shipmentsPutBack = 16

func payEachShipment(t *testing.T, c *memcluster.Cluster, through *memcluster.Node, id string) {
	for i := range shipmentsPutBack {
		twinsPay(t, c, through, i, id)
	}
}

// rebootOnCopies stops all nodes, and boots some on the copies of their disks. These have nothing against each other.
func rebootOnCopies(c *memcluster.Cluster, nodes []*memcluster.Node, copies []vfs.FS) {
	for _, n := range c.Nodes {
		n.PowerOff()
	}
	for _, n := range nodes {
		n.FS = copies[slices.Index(c.Nodes, n)]
		n.Start()
	}
	time.Sleep(10 * time.Second)
}

func clusterSeenBy(t *testing.T, n *memcluster.Node) (view api.Cluster) {
	if status, body := n.Get("/v1/cluster"); status != http.StatusOK || json.Unmarshal([]byte(body), &view) != nil {
		t.Fatalf("%s has no status: %s", n.Config.Name, body)
	}
	return view
}

// wantWhole checks that the cluster has that many nodes, all its replicas, and two payments of each shipment.
func wantWhole(t *testing.T, c *memcluster.Cluster, through *memcluster.Node, nodes int) {
	if view := clusterSeenBy(t, through); len(view.Nodes) != nodes || view.Shards.UnderReplicated > 0 || view.Shards.Unavailable > 0 {
		t.Errorf("the cluster has %d nodes of %d, and these shards: %+v", len(view.Nodes), nodes, view.Shards)
	}
	for i := range shipmentsPutBack {
		if paid, ok := twinsPaid(c, through, i); paid != 2 || !ok {
			t.Fatalf("a read shows %d of 2 cents (answered: %v)", paid, ok)
		}
	}
}

// Four disks of five are put back with a reboot, so they clear each other, and only their replicas wait
// for the vouch. The fifth then returns with marks of later boots, which must convict none of them.
func TestBugVouchAfterRebootIsConvicted(t *testing.T) {
	for name, restart := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 8`)
				older, newer := c.Nodes[:4], c.Nodes[4]
				payEachShipment(t, c, older[0], "before")
				time.Sleep(10 * time.Second)
				copies := copyDisks(c)
				for _, n := range slices.Concat(older, older) {
					n.PowerOff()
					n.Start()
					time.Sleep(10 * time.Second)
				}
				payEachShipment(t, c, older[0], "given-up")

				rebootOnCopies(c, older, copies)
				for _, n := range older {
					oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
				}
				payEachShipment(t, c, older[0], "since")
				if restart {
					for _, n := range older {
						n.Kill()
						n.Start()
						time.Sleep(3 * time.Second)
					}
				}
				newer.Start()
				time.Sleep(time.Minute)
				wantWhole(t, c, older[0], 5)
			})
		})
	}
}
