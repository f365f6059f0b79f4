package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// condemn has the nodes find their disks corrupt at one moment, and starts them again.
func (c *testCluster) condemn(nodes ...*testNode) {
	time.Sleep(time.Second) // for the followers to have every mark
	for _, n := range nodes {
		n.Disk.Fail(disk.ErrCorrupt)
	}
	for _, n := range nodes {
		n.kill()
	}
	for _, n := range nodes {
		n.start()
	}
	time.Sleep(10 * time.Second)
}

// salvage has a node plan a recovery, and carries it out.
func (c *testCluster) salvage(n *testNode) api.Recovery {
	c.Helper()
	plan, err := n.Recover(c.Context(), api.Recover{})
	c.must(err)
	if len(plan.Shards) == 0 || slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Empty }) {
		c.Fatalf("the plan is %+v", plan)
	}
	_, err = n.Recover(c.Context(), api.Recover{Confirm: plan.Confirm, DropLaterTurns: true})
	c.must(err)
	return plan
}

func (n *testNode) superseded() (marks []bool) {
	stores, err := n.Disk.SetAside()
	n.c.must(err)
	return mapped(stores, func(c disk.Condemned) bool { return c.Superseded })
}

func TestNoClusterIsFoundedOverDisksThatWereSetAside(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		id := c.nodes[0].Status().ID
		c.condemn(c.nodes...)
		c.add("n4")
		time.Sleep(10 * time.Second)
		for _, n := range c.nodes {
			c.mustFail(n.Init(c.Context(), api.Init{Nodes: 1}), api.CodeAlreadyInitialized)
			c.mustFail(n.Init(c.Context(), api.Init{Nodes: 1, Restore: &api.Restore{Backup: "b"}}), api.CodeAlreadyInitialized)
			if status := n.Status(); status.Awaited != id || len(status.SetAside) != 3 || strings.Contains(status.Waiting, "init") {
				t.Errorf("%s says %+v", n.name, status)
			}
		}
		c.mustFail(c.nodes[0].reserve(c.Context(), 1), api.CodeAlreadyInitialized) // as by a node whose gossip is old
	})
}

func TestNodeThatSetItsDiskAsideJoinsNoOtherCluster(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		keeper := c.nodes[2]
		keeper.Disk.Fail(disk.ErrCorrupt)
		for _, n := range slices.Backward(c.nodes) {
			n.kill()
		}
		c.nodes[0].wipe()
		c.nodes[1].wipe()
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 2}))
		keeper.start()
		time.Sleep(time.Minute)
		if keeper.Table() != nil || len(c.nodes[0].Table().Members) != 2 {
			t.Fatal("it was taken into the new cluster")
		}
	})
}

func TestEveryDiskSetAsideIsSalvagedAndThenKept(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		c.condemn(c.nodes...)
		if plan := c.salvage(c.nodes[1]); len(plan.Replace) != 3 || len(plan.Retire) != 0 {
			t.Errorf("it replaces %v and retires %v", plan.Replace, plan.Retire)
		}
		for _, n := range c.nodes { // nothing but the table says what is left to do
			c.await(15*time.Second, func() error { _, err := n.enrolled(); return err })
			n.kill()
			n.start()
		}
		c.awaitWhole(2 * time.Minute)
		c.mark()
		time.Sleep(3 * supersedeEvery)
		for _, n := range c.nodes {
			if !slices.Equal(n.superseded(), []bool{false}) {
				t.Errorf("%s let go of its disk after a forced recovery", n.name)
			}
		}
	})
}

// Some shards go on working, some have one replica left, and some only disks that are set aside.
func TestSalvageWhileTheDirectoryWorks(t *testing.T) {
	withFounded(t, 9, func(c *testCluster) {
		table := c.nodes[0].Table()
		var victims, others []*testNode
		for _, s := range table.Shards {
			victims = slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return !s.Involves(n.Self.ID) })
			others = slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return s.Involves(n.Self.ID) })
			if slices.ContainsFunc(victims, func(n *testNode) bool { return !table.Directory.Involves(n.Self.ID) }) {
				break
			}
		}
		c.condemn(victims...)
		// One may have been admitted anew before gossip knew of the others, but not the last.
		waiting := victims[slices.IndexFunc(victims, func(n *testNode) bool { return n.Table() == nil })]
		_, err := waiting.Recover(c.Context(), api.Recover{})
		c.mustFail(err, api.CodeConflict)
		plan := c.salvage(others[0])
		if plan.Directory || !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.SetAside != nil }) {
			t.Errorf("the plan is %+v", plan)
		}
		c.awaitWhole(3 * time.Minute)
	})
}

func TestShardToBeSalvagedNeverStartsEmpty(t *testing.T) {
	withFounded(t, 1, func(c *testCluster) {
		n := c.nodes[0]
		c.condemn(n)
		n.slowSetAside.Store(true) // or the shards might all be brought in before the kill
		c.salvage(n)
		n.kill()
		n.slowSetAside.Store(false)
		c.must(n.fs.Rename("data/set-aside", "elsewhere"))
		n.start()
		time.Sleep(time.Minute)
		c.must(n.fs.Rename("elsewhere", "data/set-aside"))
		c.awaitWhole(time.Minute)
	})
}

func TestDiskIsSupersededOnlyOnceItsShardsAreWhole(t *testing.T) {
	withFounded(t, 5, func(c *testCluster) {
		n, absent := c.nodes[0], c.nodes[4]
		absent.kill()
		c.condemn(n) // some shards then have no majority, so it is not admitted
		time.Sleep(time.Minute)
		if !slices.Equal(n.superseded(), []bool{false}) {
			t.Fatal("it let go of its disk while shards lacked replicas")
		}
		absent.start()
		c.awaitWhole(3 * time.Minute)

		absent.kill()
		n.kill()
		c.must(n.fs.RemoveAll("data/set-aside/1/SUPERSEDED"))
		n.start()
		time.Sleep(testGrace - supersedeEvery)
		if !slices.Equal(n.superseded(), []bool{false}) {
			t.Fatal("as a member, it let go of its disk while shards lacked replicas")
		}
		absent.start()
		c.awaitWhole(3 * time.Minute)
		time.Sleep(2 * supersedeEvery)
		if !slices.Equal(n.superseded(), []bool{true}) {
			t.Fatal("it still holds on to its disk")
		}
	})
}
