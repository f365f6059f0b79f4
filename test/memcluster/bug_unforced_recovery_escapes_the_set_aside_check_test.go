package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
