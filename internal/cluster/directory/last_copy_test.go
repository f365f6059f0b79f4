package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func (n *testNode) hasMark(s ident.Slice) bool {
	_, closer, err := n.Disk.DB.Get(markKey(s))
	if err == nil {
		_ = closer.Close()
	}
	return err == nil
}

// One survivor is whole but behind. The other is up to date, on a disk that is set aside and has a hole
// in each shard. What was committed last in those holes is only in its log.
func TestSalvageKeepsWhatOnlyADamagedReplicaHas(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		damaged, lost, behind := c.nodes[0], c.nodes[1], c.nodes[2]
		c.must(damaged.Init(c.Context(), api.Init{Nodes: 3, Shards: 4}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		c.awaitWhole(5 * time.Second)
		behind.kill()
		c.mark()
		time.Sleep(time.Second)
		lost.kill()
		c.condemn(damaged)
		behind.start()
		time.Sleep(10 * time.Second)

		inv, err := damaged.inventory(c.Context())
		c.must(err)
		var holes []ident.Range
		for i, r := range inv.replicas {
			holes = append(holes, ident.Range{Start: r.Range.Start + ident.Slice(500*i), End: r.Range.Start + ident.Slice(500*i+200)})
			inv.replicas[i].Unreadable = holes[i : i+1]
		}
		for _, s := range c.salvage(behind).Shards {
			if inHole := slices.Contains(holes, ident.Range{Start: s.Start, End: s.End}); inHole != (s.LogFrom != "") || s.Forgone > 0 || s.PartOf == 0 {
				t.Errorf("the plan has %+v", s)
			}
		}
		lost.wipe()
		c.awaitWhole(3 * time.Minute)
	})
}

// leaveCutOffHost kills all but a host whose last entry has reached the others, or has not. It has heard nothing of them since.
func (c *testCluster) leaveCutOffHost(reached bool) *testNode {
	c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
	c.awaitWhole(10 * time.Second)
	i := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.leading(0) != nil })
	host, others := c.nodes[i], slices.Delete(slices.Clone(c.nodes), i, i+1)
	here, there := []string{host.ip}, []string{others[0].ip, others[1].ip}
	if reached {
		c.net.Degrade(there, here, memnet.Conditions{Delay: time.Second})
	} else {
		c.net.Cut(here, there)
	}
	host.leading(0).Propose(markKey(1), func(any, error) {})
	time.Sleep(100 * time.Millisecond)
	c.net.Cut(here, there)
	time.Sleep(10 * time.Second)
	if others[0].hasMark(1) != reached || host.hasMark(1) {
		c.Fatal("the story failed")
	}
	for _, n := range others {
		n.kill()
	}
	time.Sleep(10 * time.Second)
	return host
}

// The survivor's log is the same whether or not the others got its last entry and committed it.
func TestPlanCountsTheEntriesThatACutOffHostCouldNotCommit(t *testing.T) {
	for name, reached := range map[string]bool{"it reached nobody": false, "the others committed it": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(c *testCluster) {
				host := c.leaveCutOffHost(reached)
				if plan := c.salvage(host); plan.Shards[0].Unconfirmed != 1 {
					t.Errorf("the plan is %+v", plan)
				}
				if time.Sleep(10 * time.Second); !host.hasMark(1) {
					t.Error("the entry was dropped")
				}
			})
		})
	}
}

// What the node has been sent since may be only one half of what it set aside.
func TestSetAsideReplicaIsOfferedWhereNoLiveOneCoversIt(t *testing.T) {
	of := func(start, end ident.Slice) replication.Descriptor {
		return replication.Descriptor{Shard: 1, Range: ident.Range{Start: start, End: end}}
	}
	inv := inventory{replicas: []keptReplica{{Salvageable: replication.Salvageable{Descriptor: of(0, 100)}}}}
	if got := inv.offered([]replication.Status{{Descriptor: of(0, 50)}}); len(got) != 1 || got[0].Range != of(50, 100).Range || !got[0].Remnant {
		t.Errorf("it offers %+v", got)
	}
}

func TestRemnantOnADiskThatWasSetAsideIsSalvaged(t *testing.T) {
	withFounded(t, 1, func(c *testCluster) {
		n := c.nodes[0]
		s := n.Table().Shards[0]
		c.must(n.store.Drop(s.ID, ident.Range{Start: s.Range.Start, End: s.Range.Start}, s.Generation+1)) // leaves all of it as a remnant
		c.condemn(n)
		c.salvage(n)
		c.awaitWhole(time.Minute)
	})
}

// The node comes back while its name is free, so nothing makes it set its disk aside.
func TestDiskThatARecoveryGaveUpKeepsItsRows(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		givenUp, survivor := c.nodes[0], c.nodes[2]
		c.must(givenUp.Init(c.Context(), api.Init{Nodes: 3, Shards: 2}))
		c.awaitWhole(10 * time.Second)
		survivor.kill()
		c.mark()
		time.Sleep(time.Second)
		c.must(givenUp.sync())
		givenUp.kill()
		c.nodes[1].kill()
		survivor.start()
		time.Sleep(10 * time.Second)
		c.salvage(survivor)
		time.Sleep(10 * time.Second)

		givenUp.start()
		time.Sleep(time.Minute)
		if !strings.Contains(givenUp.Waiting(), "was removed from the cluster by a forced recovery") {
			t.Fatal("it has not heard of the recovery")
		}
		if slices.ContainsFunc(c.marked, func(s ident.Slice) bool { return !givenUp.hasMark(s) }) {
			t.Error("it has deleted the only copy of committed rows")
		}
	})
}
