package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// n1 leads the directory.
func TestBugEmptyDiskBehindACutIsNeverAdmitted(t *testing.T) {
	for _, name := range []string{"empty disk", "new node"} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3)
				n := c.Nodes[2]
				if name == "new node" {
					n = c.Add()
				} else {
					n.Kill()
					n.FS = vfs.NewCrashableMem()
				}
				cutLink(c, c.Nodes[0], n)
				defer c.Net.Heal()
				time.Sleep(5 * time.Second)
				n.Start()
				time.Sleep(15 * time.Second)
				wantProbe(t, n, "/readyz", http.StatusOK)
			})
		})
	}
}

// Such is one that advertises a loopback address, beside a member on its machine.
func TestNewcomerThatOneNodeAloneReachesIsNotAdmitted(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		n := c.Add()
		c.Net.Cut([]string{n.IP}, []string{c.Nodes[0].IP, c.Nodes[2].IP})
		defer c.Net.Heal()
		n.Start()
		time.Sleep(30 * time.Second)
		if status, why := n.Get("/readyz"); status == http.StatusOK || !strings.Contains(why, "--advertise") {
			t.Errorf("it says %d %s", status, why)
		}
	})
}
