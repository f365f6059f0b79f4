package memcluster_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// convictions counts how often a node has set its disk aside for having run elsewhere.
type convictions struct{ atomic.Int32 }

func (c *convictions) Write(line []byte) (int, error) {
	if s := string(line); strings.Contains(s, "starting afresh") && strings.Contains(s, "has run elsewhere") {
		c.Add(1)
	}
	return len(line), nil
}

func countConvictions(n *memcluster.Node) *convictions {
	c := new(convictions)
	n.Tune = func(e *env.Env) {
		e.Log = slog.New(slog.NewMultiHandler(e.Log.Handler(), slog.NewTextHandler(c, nil)))
	}
	return c
}

// A copy has rebooted among other copies, and is cut off while two of the originals take their places. It is never started among them.
func TestBugRunningCopyDivergesOnWholeNodes(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		rest, moved := c.Nodes[:2], c.Nodes[2]
		convicted := countConvictions(moved)
		twinsPay(t, c, c.Nodes[0], 1, "before")
		copies := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 10)
		bootAndPay(t, c, copies, 2, 10)
		moved.PowerOff()
		moved.Start()
		time.Sleep(10 * time.Second)

		c.Net.Cut([]string{moved.IP}, twinsIPs(rest))
		for i, n := range rest {
			n.PowerOff()
			n.FS = originals[i]
			n.Start()
		}
		time.Sleep(5 * time.Second)
		for _, n := range rest {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		time.Sleep(10 * time.Second)
		twinsPay(t, c, rest[0], 1, "after")

		c.Net.Heal()
		time.Sleep(5 * time.Second)
		if convicted.Load() != 1 {
			t.Fatal("the copy goes on among the originals")
		}
		time.Sleep(30 * time.Second)
		rest[0].Kill()
		time.Sleep(15 * time.Second)
		first, ok := twinsPaid(c, moved, 1)
		if second, _ := twinsPaid(c, moved, 2); !ok || first != 12 || second != 0 {
			t.Fatalf("the originals acknowledged 12 cents and 0, and it reads %d and %d (answered: %v)", first, second, ok)
		}
	})
}

// Two disks lose syncs that only one node has heard of, and are cleared while that is cut off. Its return convicts neither.
func TestWitnessThatWasAwayConvictsNoDiskThatWasCleared(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		twinsPay(t, c, c.Nodes[0], 1, "before")
		time.Sleep(time.Second)
		witness, forgetful := c.Nodes[0], c.Nodes[1:3]
		c.Net.Cut(twinsIPs(c.Nodes[:3]), twinsIPs(c.Nodes[3:]))
		old := copyDisks(c)
		time.Sleep(15 * time.Second)
		for i := range 3 {
			twinsPay(t, c, witness, 1, fmt.Sprint("during-", i))
		}
		var convicted []*convictions
		for i, n := range forgetful {
			n.PowerOff()
			n.FS, convicted = old[1+i], append(convicted, countConvictions(n))
		}
		time.Sleep(time.Second)
		c.Net.Heal()
		c.Net.Cut([]string{witness.IP}, twinsIPs(c.Nodes[1:]))
		for _, n := range forgetful {
			n.Start()
		}
		time.Sleep(20 * time.Second)
		c.Net.Heal()
		time.Sleep(30 * time.Second)
		for i, n := range forgetful {
			if oldDisksSays(t, n, ""); convicted[i].Load() != 0 {
				t.Errorf("%s has set its disk aside", n.Config.Name)
			}
		}
		if paid, ok := twinsPaid(c, forgetful[0], 1); !ok || paid != 4 {
			t.Errorf("4 cents were acknowledged, and a read shows %d (answered: %v)", paid, ok)
		}
	})
}
