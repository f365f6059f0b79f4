package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node of an abandoned recovery has set its disk aside, with the later epoch of the shard, when the other side is recovered.
func TestBugRecoveryTakesARivalsSetAsideDisk(t *testing.T) {
	const firstSetAside = memcluster.Data + "/set-aside/1"

	t.Run("the coordinator has no table", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			rival, side := recoverApartAndDie(t, c)
			startCorrupt(c, side[0])
			startCorrupt(c, rival)
			recoverWithoutRival(t, c, side[0], rival.Kill)
		})
	})

	// readmit has the side give the rival's node a new disk, and then lose all but its first node.
	readmit := func(t *testing.T, c *memcluster.Cluster, rival *memcluster.Node, side []*memcluster.Node) {
		startCorrupt(c, rival)
		oldDisksSays(t, rival, "")
		for _, n := range side[1:] {
			n.Kill()
		}
		time.Sleep(15 * time.Second)
	}
	t.Run("the node was admitted again", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			rival, side := recoverApartAndDie(t, c)
			for _, n := range side {
				n.Start()
			}
			time.Sleep(15 * time.Second)
			readmit(t, c, rival, side)
			recoverWithoutRival(t, c, side[0], func() { c.Must(rival.FS.RemoveAll(firstSetAside)) })
		})
	})

	// abandon has the nodes that a recovery gave up go on without it, and admit its survivor again.
	abandon := func(t *testing.T, c *memcluster.Cluster) (rival, survivor *memcluster.Node) {
		c.Found(3, `"shards": 1`)
		rival, survivor = c.Nodes[0], c.Nodes[1]
		side := []*memcluster.Node{survivor, c.Nodes[2]}
		twinsPay(t, c, rival, 1, "before")
		time.Sleep(time.Second)
		for _, n := range side {
			n.Kill()
		}
		time.Sleep(10 * time.Second)
		recoverSide(t, c, rival)
		growAndDie(c, 1, rival)
		side = append(side, c.Add())
		for _, n := range append(side, rival) {
			n.Config.Join = []string{survivor.Config.Listen}
		}
		for _, n := range side {
			n.Start()
		}
		time.Sleep(2 * time.Minute) // the newcomer takes over the rival's replica
		twinsPay(t, c, survivor, 1, "after")
		readmit(t, c, rival, side)
		return rival, survivor
	}
	t.Run("by a side that was never recovered", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			rival, survivor := abandon(t, c)
			recoverWithoutRival(t, c, survivor, func() { c.Must(rival.FS.RemoveAll(firstSetAside)) })
		})
	})
	t.Run("and has set that disk aside too", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			rival, survivor := abandon(t, c)
			rival.Kill()
			startCorrupt(c, rival)
			recoverWithoutRival(t, c, survivor, func() { c.Must(rival.FS.RemoveAll(firstSetAside)) })
		})
	})
	t.Run("an operator may let it count", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			rival, survivor := abandon(t, c)
			if status, body := lastCopyAsk(c, survivor, "POST", "/v1/cluster/recover", "", "{}"); status == http.StatusOK {
				t.Errorf("a plan beside a rival: %s", body)
			}
			c.Must(rival.FS.Remove(firstSetAside + "/CONDEMNED"))
			recoverSide(t, c, survivor)
			if paid, ok := twinsPaid(c, survivor, 1); !ok || paid != 1 {
				t.Errorf("it reads %d cents, and the rival had 1 (answered: %v)", paid, ok)
			}
		})
	})
}
