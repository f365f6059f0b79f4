package memcluster_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One node of four drains, and another dies and is removed. Only two are left to take replicas.
func TestBugDrainAndRemovalLeaveTwoCopies(t *testing.T) {
	for name, draining := range map[string]time.Duration{"just begun": 0, "under way": 300 * time.Millisecond, "finished": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(4, `"shards": 16`)
				first := c.Nodes[0]
				orderNode(c, first, api.Drain, "n4")
				time.Sleep(draining)
				c.Nodes[2].Kill()
				time.Sleep(20 * time.Second)
				kept := clusterAsSeenBy(c, first).Nodes[3].Replicas
				orderNode(c, first, api.Remove, "n3")
				time.Sleep(30 * time.Second)
				view := clusterAsSeenBy(c, first)
				if len(view.Nodes) != 3 {
					t.Fatalf("the story failed: there are %d nodes", len(view.Nodes))
				}
				if now := view.Nodes[2].Replicas; now < kept || view.Shards.UnderReplicated < view.Shards.Total-now || view.Shards.Moving > 0 {
					t.Errorf("the draining node keeps %d replicas of its %d, and the counts are %+v", now, kept, view.Shards)
				}

				orderNode(c, first, api.Resume, "n4")
				time.Sleep(30 * time.Second)
				if view := clusterAsSeenBy(c, first); view.Nodes[2].Replicas != view.Shards.Total || view.Shards.UnderReplicated > 0 {
					t.Errorf("once it is resumed it keeps %d replicas, and the counts are %+v", view.Nodes[2].Replicas, view.Shards)
				}
			})
		})
	}
}

// foundWithOneDead kills the last node, and waits for its replicas to be rebuilt.
func foundWithOneDead(c *memcluster.Cluster, nodes int) {
	for range nodes {
		c.Add().Config.RepairAfter = 5 * time.Second
	}
	c.Found(nodes, `"shards": 6`)
	c.Nodes[nodes-1].Kill()
	time.Sleep(time.Minute)
}

func orderNode(c *memcluster.Cluster, via *memcluster.Node, action api.NodeAction, name string) (status int, answer string) {
	response, err := c.HTTP.Post(via.URL+"/v1/cluster/nodes", "application/json", strings.NewReader(fmt.Sprintf(`{"name": %q, "action": %q}`, name, action)))
	c.Must(err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func wantProbe(t *testing.T, n *memcluster.Node, path string, want int) {
	t.Helper()
	if status, why := n.Get(path); status != want {
		t.Fatalf("%s of %s gives %d %s, want %d", path, n.Config.Name, status, why, want)
	}
}

func TestBugZeroUnderReplicatedCountsTheRoster(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		foundWithOneDead(c, 4)
		if view := clusterAsSeenBy(c, c.Nodes[0]); view.Nodes[3].Replicas > 0 || view.Shards.UnderReplicated == 0 {
			t.Errorf("with three of four members left, the dead one keeps %d replicas, and the counts are %+v", view.Nodes[3].Replicas, view.Shards)
		}
		orderNode(c, c.Nodes[0], api.Remove, "n4")
		time.Sleep(5 * time.Second)
		if view := clusterAsSeenBy(c, c.Nodes[0]); view.Shards.UnderReplicated > 0 {
			t.Errorf("once it is removed, the counts are %+v", view.Shards)
		}
	})
}

func TestBugEmptyFolderIsAdmittedIntoADeadlock(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		foundWithOneDead(c, 4)
		n := c.Nodes[2]
		c.Must(n.Stop())
		own := n.FS
		n.FS = vfs.NewCrashableMem()
		n.Start()
		time.Sleep(25 * time.Second)
		c.Must(n.Stop())
		n.FS = own
		n.Start()
		time.Sleep(30 * time.Second)
		for _, n := range c.Nodes[:3] {
			wantProbe(t, n, "/readyz", http.StatusOK)
		}
	})
}

func TestBugDrainEndsBesideADeadNode(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		foundWithOneDead(c, 6)
		orderNode(c, c.Nodes[0], api.Drain, "n5")
		time.Sleep(time.Minute)
		if status, answer := orderNode(c, c.Nodes[0], api.Remove, "n5"); status != http.StatusOK {
			t.Errorf("a minute after the drain, the removal gets %d %s", status, answer)
		}
	})
}

func TestBugRemoveTrustsANodeThatJustDied(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 20`) // so any two share a shard
		c.Nodes[4].Kill()
		time.Sleep(10 * time.Second)
		c.Nodes[3].Kill()
		if status, answer := orderNode(c, c.Nodes[0], api.Remove, "n5"); status == http.StatusOK {
			t.Errorf("a disk that a shard needs was removed: %s", answer)
		}
	})
}

type scantDisk struct{ vfs.FS }

func (scantDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 28 << 20, TotalBytes: 256 << 20, UsedBytes: 228 << 20}, nil
}

func TestBugStatusTellsOfANearlyFullDisk(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		c.Add().Tune = func(e *env.Env) { e.FS = scantDisk{e.FS} }
		c.Found(3)
		time.Sleep(30 * time.Second)
		if view := clusterAsSeenBy(c, c.Nodes[1]); view.Shards.UnderReplicated < view.Shards.Total {
			t.Errorf("without one more node every turn would be held back, and the counts are %+v", view.Shards)
		}
	})
}

// blockTransport drops new connections to and from the third node's second port, while blocked is set.
func blockTransport(c *memcluster.Cluster, blocked *atomic.Bool) {
	for i := range 3 {
		c.Add().Tune = func(e *env.Env) {
			e.Net = firewalled{e.Net, func(addr string) bool {
				return blocked.Load() && strings.HasSuffix(addr, ":7001") && (i == 2 || addr == "10.0.0.3:7001")
			}}
		}
	}
}

func TestBugReadyNodeTakesNoSend(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		var blocked atomic.Bool
		blockTransport(c, &blocked)
		c.Found(3)
		blocked.Store(true)
		c.Net.Reset(c.Nodes[2].IP)
		time.Sleep(30 * time.Second)
		for i, want := range []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable} {
			wantProbe(t, c.Nodes[i], "/readyz", want)
		}
		blocked.Store(false)
		time.Sleep(10 * time.Second)
		wantProbe(t, c.Nodes[2], "/readyz", http.StatusOK)
	})
}

// slowStreams delays every connection to a node's second port, and so each snapshot.
type slowStreams struct{ env.Network }

func (s slowStreams) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if strings.HasSuffix(addr, ":7001") {
		time.Sleep(500 * time.Millisecond)
	}
	return s.Network.Dial(ctx, addr)
}

func TestBugRollingUpdateWaitsForARebuild(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Tune = func(e *env.Env) { e.Net = slowStreams{e.Net} }
		}
		c.Found(3, `"shards": 24`)
		n := c.Nodes[2]
		c.Must(n.Stop())
		n.FS = vfs.NewCrashableMem()
		n.Start()
		for began := time.Now(); ; {
			time.Sleep(100 * time.Millisecond)
			if status, why := n.Get("/readyz?caught_up=true"); status == http.StatusOK {
				break
			} else if time.Since(began) > 2*time.Minute {
				t.Fatalf("it never catches up: %s", why)
			}
		}
		view := clusterAsSeenBy(c, n)
		if i := slices.IndexFunc(view.Nodes, func(m api.Node) bool { return m.Name == "n3" }); view.Nodes[i].Replicas < view.Shards.Total {
			t.Errorf("the probe passes with %d of %d replicas rebuilt", view.Nodes[i].Replicas, view.Shards.Total)
		}
	})
}
