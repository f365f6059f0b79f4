package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// These tests are for the directory's part of internal/replication/unsynced.go.

func TestNoTableIsActedOnBeforeItIsSynced(t *testing.T) {
	found := func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 3, Shards: 2}))
		c.awaitWhole(10 * time.Second)
	}
	// Each returns a node with slow syncs, which is about to get a newer table.
	for name, begin := range map[string]func(*testCluster) *testNode{
		"founding": func(c *testCluster) *testNode {
			c.nodes[1].slowSyncs.Store(true)
			go c.nodes[0].Init(c.Context(), api.Init{Nodes: 3, Shards: 2})
			return c.nodes[1]
		},
		"admission": func(c *testCluster) *testNode {
			found(c)
			newcomer := c.add("n4")
			newcomer.slowSyncs.Store(true)
			return newcomer
		},
		"a later table": func(c *testCluster) *testNode {
			found(c)
			c.nodes[1].slowSyncs.Store(true)
			c.add("n4")
			return c.nodes[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(c *testCluster) {
				n := begin(c)
				for old, began := n.Table(), time.Now(); n.Table() == old; time.Sleep(time.Millisecond) {
					if time.Since(began) > time.Minute {
						c.Fatal("no table came")
					}
				}
				id, version := n.Self.ID, n.Table().Version
				n.kill()
				n.slowSyncs.Store(false)
				n.start()
				if n.Self.ID != id || versionOf(n.Table()) < version {
					c.Errorf("it was %v with table %d, and came back as %v with table %d", id, version, n.Self.ID, versionOf(n.Table()))
				}
			})
		})
	}
}

// On its word another node deletes what may be the last copy.
func TestVoterSyncsBeforeItSaysThatItKeepsAShard(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		i := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.leading(1) != nil })
		n, l := c.nodes[i], c.nodes[i].leading(1)
		n.slowSyncs.Store(true)
		_, err := l.Commit(c.Context(), markKey(1)) // it applies what the other two have synced
		c.must(err)
		if kept, err := n.keeps([]placement.Report{reportOf(l.Descriptor())}); len(kept) != 1 || err != nil {
			c.Fatalf("it keeps %v: %v", kept, err)
		}
		n.kill()
		n.slowSyncs.Store(false)
		if n.start(); !n.hasMark(1) {
			c.Error("it has lost what it had applied when it answered")
		}
	})
}
