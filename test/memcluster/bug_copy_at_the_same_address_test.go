package memcluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Snapshots of three folders run as a cluster of their own, on another network with the same addresses. Later one
// of them is booted in its original's place. It must be rebuilt, and neither mix in its history nor convict the other two.
func TestBugCopyAtTheSameAddress(t *testing.T) {
	for _, copied := range []int{10, 50} {
		t.Run(fmt.Sprint(copied, " payments to the copies"), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				twinsPay(t, c, c.Nodes[0], 1, "before")
				originals := copyDisks(c)
				copies := bootAndPay(t, c, copyDisks(c), 2, copied)
				copies = bootAndPay(t, c, copies, 2, 0) // so that their numbers are surely the higher
				bootAndPay(t, c, originals, 1, 10)

				swapped := c.Nodes[2]
				swapped.PowerOff()
				swapped.FS = copies[2]
				swapped.Start()
				time.Sleep(30 * time.Second)
				for _, down := range c.Nodes {
					down.Kill()
					time.Sleep(15 * time.Second)
					for _, n := range c.Nodes {
						if n == down {
							continue
						}
						first, ok := twinsPaid(c, n, 1)
						if second, _ := twinsPaid(c, n, 2); !ok || first != 11 || second != 0 {
							t.Fatalf("the originals acknowledged 11 cents and 0, and %s reads %d and %d (answered: %v)", n.Config.Name, first, second, ok)
						}
					}
					down.Start()
					time.Sleep(15 * time.Second)
				}
			})
		})
	}
}

// bootAndPay boots all machines on some disks, pays a shipment, and returns the disks as they are then.
func bootAndPay(t *testing.T, c *memcluster.Cluster, disks []vfs.FS, shipment, payments int) []vfs.FS {
	for i, n := range c.Nodes {
		n.PowerOff()
		n.FS = disks[i]
	}
	time.Sleep(time.Second) // it is another network, so no packet of the last is still on its way
	for _, n := range c.Nodes {
		n.Start()
	}
	time.Sleep(10 * time.Second)
	for i := range payments {
		twinsPay(t, c, c.Nodes[0], shipment, fmt.Sprint("payment-", i))
	}
	time.Sleep(10 * time.Second)
	return copyDisks(c)
}

func copyDisks(c *memcluster.Cluster) (disks []vfs.FS) {
	for _, n := range c.Nodes {
		disks = append(disks, n.CopyDisk())
	}
	return disks
}
