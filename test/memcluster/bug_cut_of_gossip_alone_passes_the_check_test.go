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
