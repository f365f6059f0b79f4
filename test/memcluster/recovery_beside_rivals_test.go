package memcluster_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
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

// Two sides were recovered apart. The one that was abandoned has the lower version of the table, but the later epoch of the shard, which the other side did not have to restart.
// It runs, without a quorum, when the other is recovered again.
func TestBugRecoveryTakesAnOlderRivalsReplica(t *testing.T) { planBesideAnOlderRival(t, false) }

func TestBugRecoveryTakesADamagedRivalsReplica(t *testing.T) { planBesideAnOlderRival(t, true) }

func planBesideAnOlderRival(t *testing.T, damaged bool) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		rival, side := recoverApartAndDie(t, c)
		survivor := side[0]
		startAndVouch(c, survivor)
		if damaged {
			startCorrupt(c, rival)
			recoverWithoutRival(t, c, survivor, rival.Kill)
			return
		}
		startAndVouch(c, rival)
		chooseSide(t, c, survivor)
		wantPaid(t, c, 2, survivor)
		wantGivenUp(t, c, rival)
	})
}

// recoverApartAndDie leaves every node dead. The side has a second cent, and the rival the later epoch of the shard.
func recoverApartAndDie(t *testing.T, c *memcluster.Cluster) (rival *memcluster.Node, side []*memcluster.Node) {
	c.Found(3, `"shards": 1`)
	rival, survivor := c.Nodes[0], c.Nodes[1]
	twinsPay(t, c, rival, 1, "before")
	fourth := c.Add()
	fourth.Start()
	time.Sleep(10 * time.Second)
	rival.Kill()
	fourth.Kill()
	time.Sleep(10 * time.Second)
	recoverSide(t, c, survivor)
	twinsPay(t, c, survivor, 1, "after")
	side = growAndDie(c, 2, survivor, c.Nodes[2])

	startAndVouch(c, rival)
	recoverSide(t, c, rival)
	growAndDie(c, 1, rival)
	rival.Config.Join = []string{survivor.Config.Listen}
	return rival, side
}

func growAndDie(c *memcluster.Cluster, by int, side ...*memcluster.Node) []*memcluster.Node {
	for range by {
		n := c.Add()
		n.Config.Join = []string{side[0].Config.Listen}
		n.Start()
		side = append(side, n)
	}
	time.Sleep(20 * time.Second)
	for _, n := range side {
		n.Kill()
	}
	return side
}

func startAndVouch(c *memcluster.Cluster, n *memcluster.Node) {
	n.Start()
	time.Sleep(10 * time.Second)
	oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
	time.Sleep(5 * time.Second)
}

// startCorrupt starts a node that then sets its disk aside.
func startCorrupt(c *memcluster.Cluster, n *memcluster.Node) {
	f, err := n.FS.Create(memcluster.Data+"/store-v2/CONDEMNED", vfs.WriteCategoryUnspecified)
	c.Must(err)
	_, err = io.WriteString(f, disk.ErrCorrupt.Error())
	c.Must(errors.Join(err, f.Close()))
	n.Start()
	time.Sleep(15 * time.Second)
}

// recoverWithoutRival expects no plan until the rival's disk is left out, and then one that keeps both cents.
func recoverWithoutRival(t *testing.T, c *memcluster.Cluster, survivor *memcluster.Node, leaveOut func()) {
	status, body := lastCopyAsk(c, survivor, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK || !strings.Contains(string(body), "another forced recovery") {
		t.Errorf("a plan beside a rival: %d %s", status, body)
	}
	leaveOut()
	time.Sleep(15 * time.Second)
	recoverSide(t, c, survivor)
	if paid, ok := twinsPaid(c, survivor, 1); !ok || paid != 2 {
		t.Errorf("it reads %d of 2 cents (answered: %v)", paid, ok)
	}
}

// A recovery that restarted only the shard is abandoned, and its keeper comes back to the other side with a corrupt disk.
func TestBugUnforcedRecoveryEscapesTheSetAsideCheck(t *testing.T) {
	t.Run("the node was admitted again", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			rival, side := abandonTheShardsRecovery(t, c)
			third := c.Add() // takes the last replica, so that the rival's node gets none
			third.Config.Join = rival.Config.Join
			third.Start()
			time.Sleep(20 * time.Second)
			startCorrupt(c, rival)
			oldDisksSays(t, rival, "")
			side[1].Kill()
			third.Kill()
			time.Sleep(15 * time.Second)
			recoverWithoutRival(t, c, side[0], func() { c.Must(rival.FS.RemoveAll(memcluster.Data + "/set-aside/1")) })
		})
	})
	t.Run("the node has no table", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			rival, side := abandonTheShardsRecovery(t, c)
			side[1].Kill()
			startCorrupt(c, rival)
			recoverWithoutRival(t, c, side[0], rival.Kill)
		})
	})
}

// A disk that only missed a removal looks the same, and may have the last copy. So an operator can let it count.
func TestBugMissedRemovalPassesForAnotherRecovery(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		rival, side := abandonTheShardsRecovery(t, c)
		side[1].Kill()
		startCorrupt(c, rival)
		if _, body := lastCopyAsk(c, side[0], "POST", "/v1/cluster/recover", "", "{}"); !strings.Contains(string(body), "delete the file CONDEMNED") {
			t.Errorf("no way is told to let the disk count: %s", body)
		}
		c.Must(rival.FS.Remove(memcluster.Data + "/set-aside/1/CONDEMNED"))
		if status, body := lastCopyAsk(c, side[0], "POST", "/v1/cluster/recover", "", "{}"); status != http.StatusOK {
			t.Errorf("the disk cannot be let count: %d %s", status, body)
		}
	})
}

// The same disk counts within its own history, where it has the last copy of the second cent.
func TestDiskOfAnUnforcedRecoveryIsSalvaged(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		keeper, _, others := restartOnlyTheShard(t, c)
		twinsPay(t, c, keeper, 1, "after")
		time.Sleep(10 * time.Second)
		for _, n := range append(others, keeper) {
			n.Kill()
		}
		keeper.Config.Join = []string{others[0].Config.Listen}
		others[0].Config.Join = []string{keeper.Config.Listen}
		startCorrupt(c, keeper)
		startCorrupt(c, others[0])
		recoverSide(t, c, others[0])
		if paid, ok := twinsPaid(c, keeper, 1); !ok || paid != 2 {
			t.Errorf("it reads %d of 2 cents (answered: %v)", paid, ok)
		}
	})
}

// restartOnlyTheShard takes a cent on five nodes, and recovers from the loss of two of the shard's three replicas.
func restartOnlyTheShard(t *testing.T, c *memcluster.Cluster) (keeper *memcluster.Node, givenUp, others []*memcluster.Node) {
	c.Found(5, `"shards": 1`)
	keeper, givenUp, others = c.Nodes[0], c.Nodes[1:3:3], c.Nodes[3:5:5]
	twinsPay(t, c, keeper, 1, "before")
	time.Sleep(time.Second)
	for _, n := range givenUp {
		n.Kill()
	}
	time.Sleep(10 * time.Second)
	recoverSide(t, c, keeper)
	return keeper, givenUp, others
}

// abandonTheShardsRecovery has the two nodes that the recovery gave up go on without it, and take a second cent.
func abandonTheShardsRecovery(t *testing.T, c *memcluster.Cluster) (rival *memcluster.Node, side []*memcluster.Node) {
	rival, side, others := restartOnlyTheShard(t, c)
	rival.Kill()
	for _, n := range others {
		n.Kill()
	}
	for _, n := range side {
		n.Config.Join = []string{side[0].Config.Listen, side[1].Config.Listen}
		startAndVouch(c, n)
	}
	recoverSide(t, c, side[0])
	twinsPay(t, c, side[0], 1, "after")
	time.Sleep(10 * time.Second)
	rival.Config.Join = side[0].Config.Join
	return rival, side
}
