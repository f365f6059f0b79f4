package memcluster_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The same copies are put back twice, and the third node is down the second time. Its marks
// from after the first vouch must not convict the disks that were vouched for last.
func TestBugSecondVouchIsConvicted(t *testing.T) {
	vouchedTwice(t, func(*memcluster.Cluster) { time.Sleep(5 * time.Minute) })
}

func TestSecondVouchSkipsTheRebootsAfterTheFirst(t *testing.T) {
	vouchedTwice(t, func(c *memcluster.Cluster) {
		rebootEach(c)
		time.Sleep(10 * time.Minute)
	})
}

func rebootEach(c *memcluster.Cluster) {
	for _, n := range c.Nodes {
		n.PowerOff()
		n.Start()
		time.Sleep(10 * time.Second)
	}
}

func vouchedTwice(t *testing.T, between func(*memcluster.Cluster)) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		twinsPay(t, c, c.Nodes[0], 1, "before")
		first, second := copyDisks(c), copyDisks(c)
		putBack := func(copies []vfs.FS) {
			for _, n := range c.Nodes {
				n.Kill()
			}
			time.Sleep(time.Second) // or a packet that is still under way tells the copies of later syncs
			for i, files := range copies {
				c.Nodes[i].FS = files
				c.Nodes[i].Start()
			}
			time.Sleep(5 * time.Second)
			for i := range copies {
				oldDisksCall(c, c.Nodes[i], "/v1/cluster/vouch", "{}")
			}
		}
		twinsPay(t, c, c.Nodes[0], 2, "given-up")
		putBack(first)
		twinsPay(t, c, c.Nodes[0], 2, "given-up-too")
		between(c)
		putBack(second[:2])
		twinsPay(t, c, c.Nodes[0], 1, "since")

		c.Nodes[2].Start()
		time.Sleep(time.Minute)
		if paid, ok := twinsPaid(c, c.Nodes[0], 1); !ok || paid != 2 {
			t.Errorf("since the newer node is back, a read shows %d of 2 cents (answered: %v)", paid, ok)
		}
	})
}
