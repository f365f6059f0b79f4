package memcluster_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// meetOldClusterFirst founds a cluster again on two of its three machines. The third runs on, and a newcomer meets it before the others.
func meetOldClusterFirst(c *memcluster.Cluster) (old, newcomer *memcluster.Node) {
	c.Found(3, `"shards": 1`)
	live, old := c.Nodes[:2], c.Nodes[2]
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range live {
		n.FS = vfs.NewCrashableMem()
		n.Start()
	}
	time.Sleep(time.Second)
	oldDisksCall(c, live[0], "/v1/cluster/init", `{"nodes": 2, "shards": 1}`)
	old.Start()
	newcomer = c.Add()
	newcomer.Config.Join = append(newcomer.Config.Join, old.Config.Listen)
	c.Net.Cut([]string{newcomer.IP}, twinsIPs(live))
	newcomer.Start()
	time.Sleep(15 * time.Second)
	c.Net.Heal()
	time.Sleep(30 * time.Second)
	return old, newcomer
}

func TestBugNewcomerHidesASecondCluster(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		old, newcomer := meetOldClusterFirst(c)
		oldDisksSays(t, newcomer, "has met two clusters")
		old.Kill()
		time.Sleep(20 * time.Second)
		twinsPay(t, c, newcomer, 1, "admitted")
	})
}
