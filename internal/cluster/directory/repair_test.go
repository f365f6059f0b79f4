package directory

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memdisk"
)

func TestWipedNodesAreRebuiltInTurn(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			withFounded(t, size, func(c *testCluster) {
				for _, n := range c.nodes {
					n.wipe()
					c.Logf("%s was whole %v after its start", n.name, c.awaitWhole(15*time.Second))
					c.mark()
				}
			})
		})
	}
}

func TestReplacedDiskCondemnsItself(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		n := c.nodes[2]
		old := memdisk.CrashClone(n.fs, vfs.CrashCloneCfg{})
		n.wipe()
		c.awaitWhole(15 * time.Second)
		n.kill()
		n.fs = old
		n.start()
		c.await(10*time.Second, func() error {
			if err := n.Disk.Err(); !errors.Is(err, disk.ErrStale) {
				return fmt.Errorf("the disk's error is %v", err)
			}
			return nil
		})
	})
}

func TestRestartCopiesNothing(t *testing.T) {
	withFounded(t, 5, func(c *testCluster) {
		before := c.nodes[0].Table().Version
		for _, n := range c.nodes {
			n.kill()
			time.Sleep(testGrace / 2)
			if shards := c.running()[0].Status().Shards; shards.UnderReplicated == 0 || shards.Unavailable > 0 {
				c.Fatalf("with %s down: %+v", n.name, shards)
			}
			n.start()
			c.awaitWhole(10 * time.Second)
		}
		if after := c.nodes[0].Table().Version; after != before {
			c.Fatalf("the table went from version %d to %d", before, after)
		}
	})
}

func TestRepairOutlivesTheDirectorysLeader(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		dead := c.nodes[1]
		dead.kill()
		c.await(testGrace+10*time.Second, func() error {
			if c.nodes[6].Status().Shards.Moving == 0 {
				return errors.New("no repair has begun")
			}
			return nil
		})
		leader := c.directoryLeader()
		leader.kill()
		time.Sleep(5 * time.Second)
		leader.start()
		c.Logf("repaired in %v more", c.awaitWhole(30*time.Second))
		c.mark()

		dead.start() // it must drop what it had, and take a share again
		c.awaitWhole(time.Minute)
	})
}

func TestMinorityRepairsNothing(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		var minority, majority []string
		for _, n := range c.nodes {
			if slices.Contains(n.Table().Directory.Replicas[:3], n.Self.ID) {
				minority = append(minority, n.ip)
			} else {
				majority = append(majority, n.ip)
			}
		}
		leader := c.directoryLeader()
		before := leader.Table().Version
		c.net.Cut(minority, majority)
		time.Sleep(12 * testGrace)
		if status := leader.Status(); status.InMajority || status.Shards.Unavailable != status.Shards.Total {
			c.Fatalf("the minority sees %+v", status)
		}
		c.net.Heal()
		c.awaitWhole(15 * time.Second)
		if after := leader.Table().Version; after != before {
			c.Fatalf("the table went from version %d to %d", before, after)
		}
	})
}

func TestLongCutThatHealsUnevenlyMovesNothing(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		leader := c.directoryLeader()
		var minority, majority []string
		for _, n := range c.nodes {
			if len(minority) < 3 && !slices.Contains(n.Table().Directory.Replicas[:3], n.Self.ID) {
				minority = append(minority, n.ip)
			} else {
				majority = append(majority, n.ip)
			}
		}
		before := leader.Table().Version
		c.net.Cut(minority, majority)
		time.Sleep(5 * testGrace)
		c.net.Heal()
		c.net.Cut(minority[:1], slices.Concat(minority[1:], majority))
		time.Sleep(testGrace / 4)
		c.net.Heal()
		c.awaitWhole(15 * time.Second)
		if after := leader.Table().Version; after != before {
			c.Fatalf("the table went from version %d to %d", before, after)
		}
	})
}

func TestGrowAndShrink(t *testing.T) {
	withFounded(t, 1, func(c *testCluster) {
		first := c.nodes[0]
		for _, size := range []int{3, 9} {
			for len(c.nodes) < size {
				c.add(fmt.Sprint("n", len(c.nodes)+1))
			}
			c.Logf("%d nodes after %v, with %d shards", size, c.awaitWhole(time.Minute), len(first.Table().Shards))
			c.mark()
		}
		if shards := len(first.Table().Shards); shards != 64 {
			c.Fatalf("9 nodes have %d shards", shards)
		}

		change := func(action api.NodeAction) error {
			return c.nodes[8].ChangeNode(c.Context(), api.NodeChange{Name: first.name, Action: action})
		}
		c.mustFail(change(api.Remove), api.CodeConflict)
		c.must(change(api.Drain))
		c.Logf("drained in %v", c.awaitWhole(time.Minute))
		c.must(change(api.Remove))
		c.mustFail(change(api.Remove), api.CodeNotFound)
		time.Sleep(5 * time.Second)
		if why := first.Waiting(); !strings.Contains(why, "removed") {
			c.Fatalf("the removed node says %q", why)
		}
		first.kill()
		c.awaitWhole(5 * time.Second)
	})
}

func TestDeadNodeIsNotRemovedWhileItsPeerIsBehind(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		remove := api.NodeChange{Name: c.nodes[2].name, Action: api.Remove}
		c.nodes[1].members.SetBehind(true)
		c.nodes[2].kill()
		time.Sleep(10 * time.Second)
		c.mustFail(c.nodes[0].ChangeNode(c.Context(), remove), api.CodeConflict)
		c.nodes[1].members.SetBehind(false)
		time.Sleep(time.Second)
		c.must(c.nodes[0].ChangeNode(c.Context(), remove))
	})
}

// What such a node has of the table may have been changed since, by the others.
func TestCutOffNodeJudgesNoOrder(t *testing.T) {
	for name, change := range map[string]api.NodeChange{
		"nothing to do": {Name: "n1", Action: api.Resume},
		"refused":       {Name: "n1", Action: api.Drain},
		"no member":     {Name: "n4", Action: api.Drain},
	} {
		t.Run(name, func(t *testing.T) {
			withFounded(t, 3, func(c *testCluster) {
				leader := c.directoryLeader()
				for _, n := range c.nodes {
					if n != leader {
						c.net.Cut([]string{leader.ip}, []string{n.ip})
					}
				}
				c.mustFail(leader.ChangeNode(c.Context(), change), api.CodeUnavailable)
			})
		})
	}
}

func (c *testCluster) recoverOn(n *testNode) api.Recovery {
	c.Helper()
	before := n.Table().Version
	plan, err := n.Recover(c.Context(), api.Recover{})
	c.must(err)
	_, err = n.Recover(c.Context(), api.Recover{Confirm: "yes"})
	c.mustFail(err, api.CodeConflict)
	if plan.Done || n.Table().Version != before {
		c.Fatal("recovered without confirmation")
	}
	plan, err = n.Recover(c.Context(), api.Recover{Confirm: plan.Confirm})
	c.must(err)
	return plan
}

func TestRecoverFromOneDiskOfThree(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		survivor := c.nodes[1]
		c.awaitWhole(5 * time.Second) // so that the survivor has every mark
		if plan, err := survivor.Recover(c.Context(), api.Recover{}); err != nil || plan.Confirm != "" {
			c.Fatalf("a healthy cluster would recover %+v, %v", plan, err)
		}
		c.nodes[0].kill()
		c.nodes[2].wipe()
		c.nodes[0].wipe()
		time.Sleep(3 * testGrace)
		if status := survivor.Status(); status.Shards.Lost != status.Shards.Total || !status.DirectoryLost || c.nodes[0].Table() != nil {
			c.Fatalf("%+v", status)
		}
		c.mustFail(c.nodes[0].Init(c.Context(), api.Init{Nodes: 2}), api.CodeAlreadyInitialized)
		_, err := c.nodes[0].Recover(c.Context(), api.Recover{})
		c.mustFail(err, api.CodeConflict)

		if plan := c.recoverOn(survivor); !plan.Directory || len(plan.Shards) != 32 || len(plan.Retire) != 2 {
			c.Fatalf("%+v", plan)
		}
		survivor.kill() // what was confirmed must survive this
		survivor.start()
		c.Logf("whole after %v", c.awaitWhole(time.Minute))
		c.mark()
	})
}

func TestRecoverSomeShards(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		c.awaitWhole(5 * time.Second)
		c.nodes[5].kill()
		c.nodes[6].wipe()
		c.nodes[5].wipe()
		time.Sleep(3 * testGrace)
		shards := c.nodes[0].Status().Shards
		if shards.Lost == 0 || shards.Lost != shards.Unavailable || shards.Lost != shards.UnderReplicated {
			c.Fatalf("%+v", shards)
		}
		if plan := c.recoverOn(c.nodes[3]); plan.Directory || len(plan.Shards) != shards.Lost || len(plan.Retire) != 2 {
			c.Fatalf("%+v", plan)
		}
		c.awaitWhole(time.Minute)
		c.mark()
	})
}

// The other node's disk may be the one that is gone for good.
func TestMislaidDiskIsNotGivenUpWhileAnotherNodeIsDown(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		n, lost := c.nodes[5], c.nodes[6]
		lost.kill()
		n.kill()
		mislaid := n.fs
		time.Sleep(10 * time.Second)
		n.wipe()
		time.Sleep(5 * time.Second)
		if why := n.Waiting(); !strings.Contains(why, "put that back") {
			c.Fatalf("the empty node says %q", why)
		}
		n.kill()
		n.fs = mislaid
		n.start()
		time.Sleep(5 * time.Second)
		lost.wipe()
		c.awaitWhole(time.Minute)
	})
}

// Two nodes start on empty folders because their volumes did not mount.
func TestMislaidDiskIsNotGivenUp(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		first, second := c.nodes[5], c.nodes[6]
		second.kill()
		mislaid := second.fs
		first.wipe()
		time.Sleep(5 * time.Second)
		second.wipe()
		time.Sleep(3 * testGrace)
		if why := second.Waiting(); !strings.Contains(why, "put that back") {
			c.Fatalf("the second empty node says %q", why)
		}
		second.kill()
		second.fs = mislaid
		second.start()
		c.awaitWhole(time.Minute)
	})
}

// The operator was wrong, and the "lost" majority was only cut off.
func TestDisksGivenUpCannotReturn(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		survivor := c.nodes[0]
		c.awaitWhole(5 * time.Second)
		c.net.Cut([]string{survivor.ip}, []string{c.nodes[1].ip, c.nodes[2].ip})
		time.Sleep(10 * time.Second)
		c.recoverOn(survivor)
		c.net.Heal()
		c.await(30*time.Second, func() error {
			for _, n := range c.nodes[1:] {
				if n.Waiting() == "" || n.members.InMajority() {
					return fmt.Errorf("%s carries on", n.name)
				}
			}
			return nil
		})
	})
}

// A replica moves, and before the shard's leader has reported that, the newcomer and another voter go down.
// By the table the shard has its majority without them. In truth it needs one of them back.
func TestBugRemovalTrustsAStaleTable(t *testing.T) {
	withCluster(t, 5, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 5, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		row := c.nodes[0].Table().Locate(0)
		node := func(is func(ident.Node) bool) *testNode {
			return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return is(n.Self.ID) })]
		}
		leader := node(func(id ident.Node) bool { return id == row.Replicas[0] })
		voter := node(func(id ident.Node) bool { return id == row.Replicas[1] })
		newcomer := node(func(id ident.Node) bool { return !row.Involves(id) })
		keeper := c.directoryLeader().life
		controller := keeper.controller.Swap(nil) // as during an election, it takes no reports
		for !leader.leading(0).Reshape([]ident.Node{leader.Self.ID, voter.Self.ID, newcomer.Self.ID}) {
			time.Sleep(10 * time.Millisecond)
		}
		voter.kill()
		newcomer.kill()
		time.Sleep(6 * time.Second)
		keeper.controller.CompareAndSwap(nil, controller)
		time.Sleep(time.Second)
		if now := leader.Table().Locate(0); now.Generation != row.Generation {
			t.Fatalf("the story failed: the table has %+v", *now)
		}
		for _, n := range []*testNode{newcomer, voter} {
			c.mustFail(leader.ChangeNode(c.Context(), api.NodeChange{Name: n.name, Action: api.Remove}), api.CodeConflict)
		}
		voter.start()
		time.Sleep(10 * time.Second)
		c.must(leader.ChangeNode(c.Context(), api.NodeChange{Name: newcomer.name, Action: api.Remove}))
	})
}

// A node is cut off for good, and whoever leads the directory loses its lease every few seconds.
// No spell of leading is long, but the repair must begin.
func TestBugRestlessLeaderRepairsNothing(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		var lost *testNode
		var rest []string
		for _, n := range c.nodes {
			if lost == nil && !slices.Contains(n.Table().Directory.Replicas, n.Self.ID) {
				lost = n
			} else {
				rest = append(rest, n.ip)
			}
		}
		version := c.directoryLeader().Table().Version
		c.net.Cut([]string{lost.ip}, rest)
		for range 30 {
			leader := c.directoryLeader()
			if leader.Table().Version > version {
				return
			}
			leader.unfit.Store(true)
			time.Sleep(3 * time.Second)
			leader.unfit.Store(false)
			time.Sleep(3 * time.Second)
		}
		c.Fatalf("no repair has begun")
	})
}
