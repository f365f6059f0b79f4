package memcluster_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// muted is a network that loses the packets to some addresses, but not the connections.
type muted struct {
	env.Network
	loses func(addr string) bool
}

func (m muted) ListenPacket(addr string) (net.PacketConn, error) {
	c, err := m.Network.ListenPacket(addr)
	return mutedSocket{c, m.loses}, err
}

type mutedSocket struct {
	net.PacketConn
	loses func(addr string) bool
}

func (s mutedSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	if s.loses(to.String()) {
		return len(b), nil
	}
	return s.PacketConn.WriteTo(b, to)
}

func TestBugCutOfGossipAlonePassesTheCheck(t *testing.T) {
	for nodes, want := range map[int]int{3: 1, 4: 0} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				var cut atomic.Bool
				c.Add().Tune = func(e *env.Env) {
					e.Net = muted{e.Net, func(addr string) bool { return cut.Load() && strings.HasPrefix(addr, "10.0.0.2:") }}
				}
				c.Found(nodes, `"shards": 4`)
				cut.Store(true)
				time.Sleep(15 * time.Second)
				if got := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; got != want {
					t.Errorf("%d shards count as under-replicated, want %d", got, want)
				}
				if _, body := c.Nodes[2].Get("/v1/cluster/vitals"); !strings.Contains(body, "n1 cannot dial n2") {
					t.Error("the doctor does not name the link")
				}

				c.Nodes[0].Kill()
				c.Nodes[0].Start()
				time.Sleep(15 * time.Second)
				if status, why := c.Nodes[0].Get("/readyz?caught_up=true"); (status == http.StatusOK) != (want == 0) {
					t.Errorf("after a restart, n1 says %d %s", status, why)
				}

				cut.Store(false)
				time.Sleep(5 * time.Second)
				status, _ := c.Nodes[0].Get("/readyz?caught_up=true")
				if got := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; got != 0 || status != http.StatusOK {
					t.Errorf("after the heal %d shards count as under-replicated, and n1 says %d", got, status)
				}
			})
		})
	}
}

// Six nodes are in three places, and the first two places lose their link.
func TestBugGoBetweensOnOneMachinePassTheCheck(t *testing.T) {
	for name, zones := range map[string]bool{"three machines": false, "three zones": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				for i := range 6 {
					if n := c.Add(); zones {
						n.Config.Machine, n.Config.Zone = fmt.Sprint("m", i), fmt.Sprint("z", i/2)
					} else {
						n.Config.Machine = fmt.Sprint("m", i/2)
					}
				}
				c.Found(6, `"shards": 6`)
				c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP}, []string{c.Nodes[2].IP, c.Nodes[3].IP})
				defer c.Net.Heal()
				time.Sleep(40 * time.Second)
				if got := clusterAsSeenBy(c, c.Nodes[4]).Shards.UnderReplicated; got != 1 {
					t.Errorf("%d shards count as under-replicated, want 1", got)
				}
			})
		})
	}
}

func TestBugRemovalOfTheOnlyGoBetweenStopsAll(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		ask := func(action string) int {
			return oldDisksCall(c, c.Nodes[4], "/v1/cluster/nodes", `{"name": "n5", "action": "`+action+`"}`)
		}
		c.Found(5, `"shards": 5`)
		ask("drain")
		time.Sleep(10 * time.Second)
		c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP}, []string{c.Nodes[2].IP, c.Nodes[3].IP})
		time.Sleep(30 * time.Second)
		if status := ask("remove"); status != http.StatusConflict {
			t.Errorf("the removal of the only go-between gets %d", status)
		}
		c.Net.Heal()
		time.Sleep(15 * time.Second)
		if status := ask("remove"); status != http.StatusOK {
			t.Errorf("after the heal the removal gets %d", status)
		}
	})
}

func TestBugRemovedNodeCountsAsAGoBetween(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 4`)
		oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "drain"}`)
		time.Sleep(20 * time.Second)
		if status := oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "remove"}`); status != http.StatusOK {
			t.Fatalf("the removal gets %d", status)
		}
		cutLink(c, c.Nodes[0], c.Nodes[1])
		defer c.Net.Heal()
		time.Sleep(20 * time.Second)
		chargeFees(t, c, c.Nodes[2], 10)
		if view := clusterAsSeenBy(c, c.Nodes[2]); view.Shards.UnderReplicated != 1 {
			t.Errorf("n3 alone joins the others, and %d shards count as under-replicated", view.Shards.UnderReplicated)
		}
		c.Nodes[0].Kill()
		c.Nodes[0].Start()
		time.Sleep(15 * time.Second)
		wantProbe(t, c.Nodes[0], "/readyz?caught_up=true", http.StatusServiceUnavailable)
	})
}

// The link is cut first, so n4 may be the go-between. It cannot be removed until the link is mended.
func TestNodeIsNotRemovedWhileItMayBeAGoBetween(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 4`)
		order := func(action string, want int) {
			t.Helper()
			if status := oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "`+action+`"}`); status != want {
				t.Fatalf("to %s n4 gets %d, want %d", action, status, want)
			}
		}
		wantShort := func(want int) {
			t.Helper()
			chargeFees(t, c, c.Nodes[2], 10)
			if short := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; short != want {
				t.Errorf("%d shards count as under-replicated, want %d", short, want)
			}
		}
		cutLink(c, c.Nodes[0], c.Nodes[1])
		defer c.Net.Heal()
		order("drain", http.StatusOK)
		time.Sleep(20 * time.Second)
		if view := clusterAsSeenBy(c, c.Nodes[2]); view.Shards.Moving > 0 || view.Nodes[3].Replicas > 0 || view.Nodes[3].Directory {
			t.Fatalf("the drain has not ended, which alone would refuse the removal: %+v", view)
		}
		order("remove", http.StatusConflict)
		time.Sleep(20 * time.Second)
		wantShort(1)

		c.Net.Heal()
		time.Sleep(15 * time.Second)
		wantShort(0)
		order("remove", http.StatusOK)
		time.Sleep(5 * time.Second)
		wantShort(0)
	})
}
