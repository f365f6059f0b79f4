package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two originals start beside a copy of the third that is running, and its marks convict them.
// The README's advice must bring back all that the originals acknowledged, and nothing of the copies'.
func TestOriginalsThatACopyConvictedAreRecovered(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		twinsPay(t, c, c.Nodes[0], 1, "before")
		snapshots := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 10)
		bootAndPay(t, c, bootAndPay(t, c, snapshots, 2, 10), 2, 0)
		for i, n := range c.Nodes[:2] {
			n.PowerOff()
			n.FS = originals[i]
		}
		time.Sleep(time.Second)
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		time.Sleep(time.Minute)
		for _, n := range c.Nodes[:2] {
			if stores, _ := disk.ListCondemned(n.FS, memcluster.Data); len(stores) != 1 || !stores[0].Stale() {
				t.Fatalf("the story failed: %s has set aside %v", n.Config.Name, stores)
			}
		}

		third := c.Nodes[2]
		third.PowerOff()
		time.Sleep(time.Second)
		third.FS = originals[2]
		third.Start()
		time.Sleep(time.Minute)
		_, err := staleSurvivorRecover(c, c.Nodes[0])
		c.Must(err)
		time.Sleep(time.Minute)
		for _, n := range c.Nodes {
			first, ok := twinsPaid(c, n, 1)
			if second, _ := twinsPaid(c, n, 2); !ok || first != 11 || second != 0 {
				t.Errorf("the originals acknowledged 11 cents and 0, and %s reads %d and %d (answered: %v)", n.Config.Name, first, second, ok)
			}
		}
	})
}
