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
