package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// n1 leads the directory. The last node to be upgraded comes back with an empty disk, and cut off from n1.
func TestBugEmptyDiskBehindACutHaltsTheUpgrade(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		c.Add()
		c.Add()
		n := c.Add()
		n.Config.ClusterVersion = journal.PathsVersion - 1
		c.Found(3)
		n.Kill()
		n.FS, n.Config.ClusterVersion = vfs.NewCrashableMem(), journal.Version
		cutLink(c, c.Nodes[0], n)
		defer c.Net.Heal()
		time.Sleep(5 * time.Second)
		n.Start()
		time.Sleep(20 * time.Second)
		wantProbe(t, n, "/readyz", http.StatusOK)
	})
}
