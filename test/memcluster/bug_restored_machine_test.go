package memcluster_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// underHypervisor plays a story on three nodes, each with a generation that starts at 1, after a payment of one cent.
func underHypervisor(t *testing.T, story func(*testing.T, *memcluster.Cluster, *[3]atomic.Uint64)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var generations [3]atomic.Uint64
		for i := range generations {
			generations[i].Store(1)
			c.Add().Tune = func(e *env.Env) { e.Generation = generations[i].Load }
		}
		c.Found(3, `"shards": 1`)
		neverCheckedPay(t, c, c.Nodes[0], "before")
		time.Sleep(2 * time.Second)
		story(t, c, &generations)
	})
}

// restoredShows insists on that many cents, after the time that a cluster may take to resume.
func restoredShows(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, cents int64) {
	t.Helper()
	time.Sleep(15 * time.Second)
	if paid, ok := neverCheckedPaid(c, n); !ok || paid != cents {
		t.Fatalf("a read shows %d cents of the %d that were acknowledged (answered: %v)", paid, cents, ok)
	}
}

// B is reverted with its page. C was cut off from before the snapshot, and A has failed, so only the hypervisor knows.
func TestBugRestoredMachineVotes(t *testing.T) {
	for _, process := range []string{"down", "running"} {
		t.Run("the process was "+process, func(t *testing.T) {
			underHypervisor(t, func(t *testing.T, c *memcluster.Cluster, generations *[3]atomic.Uint64) {
				a, b, cutOff := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				// A process cannot be copied, so b is the snapshot, and another node plays its life after that.
				later := c.Add()
				later.Config.Name = b.Config.Name
				c.Net.Cut([]string{b.IP, cutOff.IP}, []string{a.IP, later.IP})
				c.Net.Cut([]string{b.IP}, []string{cutOff.IP})
				time.Sleep(20 * time.Second)
				if process == "down" {
					b.Kill()
				}
				later.FS = b.CopyDisk()
				b.Mapped.Snapshot()(&later.Mapped)
				later.Start()
				time.Sleep(15 * time.Second)
				neverCheckedPay(t, c, a, "on a and b only")
				a.Kill()
				later.PowerOff()

				generations[1].Add(1)
				if process == "down" {
					b.Start()
				}
				c.Net.Heal()
				time.Sleep(30 * time.Second)
				if paid, ok := neverCheckedPaid(c, cutOff); ok {
					t.Fatalf("without the only replica that has both cents, a read shows %d", paid)
				}
				a.Start()
				time.Sleep(15 * time.Second)
				restoredShows(t, c, cutOff, 2)
			})
		})
	}
}

// Machines that are saved and resumed have lost nothing, and must keep their disks and go on by themselves.
func TestResumedMachinesGoOn(t *testing.T) {
	underHypervisor(t, func(t *testing.T, c *memcluster.Cluster, generations *[3]atomic.Uint64) {
		generations[0].Add(1)
		restoredShows(t, c, c.Nodes[0], 1)
		neverCheckedPay(t, c, c.Nodes[0], "after one")
		for i := range generations {
			generations[i].Add(1)
		}
		restoredShows(t, c, c.Nodes[1], 2)

		// It counts once: from now on their pages are proof again.
		c.Nodes[0].Kill()
		c.Nodes[1].Kill()
		c.Nodes[1].Start()
		restoredShows(t, c, c.Nodes[1], 2)
	})
}

// With one node of three down, any false alarm would stop the cluster.
func TestNoRestartIsTakenForARestore(t *testing.T) {
	underHypervisor(t, func(t *testing.T, c *memcluster.Cluster, generations *[3]atomic.Uint64) {
		b, generation := c.Nodes[1], &generations[1]
		c.Nodes[0].Kill()
		generation.Store(0) // it has migrated to a hypervisor that keeps no count
		restoredShows(t, c, b, 1)
		for _, atStart := range []uint64{0, 1, 1} {
			b.Kill()
			generation.Store(atStart)
			b.Start()
			restoredShows(t, c, b, 1)
		}
	})
}

// The snapshot is of a cluster of one, which commits and reads without any Raft message. The cluster has grown since.
func TestBugRestoredLoneNodeAnswers(t *testing.T) {
	for _, first := range []string{"read", "payment"} {
		t.Run(first, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				var generation atomic.Uint64
				generation.Store(1)
				snapshot := c.Add()
				snapshot.Tune = func(e *env.Env) { e.Generation = generation.Load }
				c.Found(1, `"shards": 1`)
				neverCheckedPay(t, c, snapshot, "before")
				time.Sleep(2 * time.Second)

				// As above, another node plays the machine's life after the snapshot.
				grown := []*memcluster.Node{c.Add(), c.Add(), c.Add()}
				later := grown[0]
				c.Net.Cut([]string{snapshot.IP}, twinsIPs(grown))
				later.Config.Name, later.FS = snapshot.Config.Name, snapshot.CopyDisk()
				snapshot.Mapped.Snapshot()(&later.Mapped)
				for _, n := range grown {
					n.Start()
				}
				time.Sleep(time.Minute)
				neverCheckedPay(t, c, grown[1], "on three nodes")
				later.PowerOff()
				time.Sleep(15 * time.Second)

				generation.Add(1)
				c.Net.Heal()
				want := int64(2)
				if first == "payment" && oldDisksPay(c, snapshot) {
					want++
				} else if paid, ok := neverCheckedPaid(c, snapshot); ok && paid < want {
					t.Errorf("it reads %d cents of the %d that were acknowledged", paid, want)
				}
				time.Sleep(30 * time.Second)
				if paid, ok := neverCheckedPaid(c, grown[1]); !ok || paid < want {
					t.Errorf("the cluster has %d cents of the %d that were acknowledged (answered: %v)", paid, want, ok)
				}
			})
		})
	}
}
