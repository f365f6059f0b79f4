package memcluster_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// narrowPair is a [narrowNet] for the connections with one node.
type narrowPair struct {
	env.Network
	peer   string
	broken *atomic.Bool
}

func (n narrowPair) narrow(c net.Conn, err error) (net.Conn, error) {
	if err != nil || !strings.HasPrefix(c.RemoteAddr().String(), n.peer+":") {
		return c, err
	}
	return &narrowConn{Conn: c, broken: n.broken}, nil
}

func (n narrowPair) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.narrow(n.Network.Dial(ctx, addr))
}

func (n narrowPair) Listen(addr string) (net.Listener, error) {
	l, err := n.Network.Listen(addr)
	return narrowPairListener{l, n}, err
}

type narrowPairListener struct {
	net.Listener
	link narrowPair
}

func (l narrowPairListener) Accept() (net.Conn, error) { return l.link.narrow(l.Listener.Accept()) }

func TestBugLinkThatDropsLargePacketsStarvesAReplica(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		var broken atomic.Bool
		for _, peer := range []string{"10.0.0.2", "10.0.0.1"} {
			c.Add().Tune = func(e *env.Env) { e.Net = narrowPair{e.Net, peer, &broken} }
		}
		c.Found(3, `"shards": 6`)
		broken.Store(true)
		defer broken.Store(false)
		for i := range 40 {
			oldDisksCall(c, c.Nodes[2], fmt.Sprintf("/v1/actors/shipment/s%d/payment", i), fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", 2000)))
			time.Sleep(time.Second)
		}
		for _, n := range clusterAsSeenBy(c, c.Nodes[2]).Nodes {
			if n.Behind {
				t.Errorf("%s is behind, although n3 could pass its entries on", n.Name)
			}
		}
		if _, body := c.Nodes[2].Get("/v1/cluster/vitals"); !strings.Contains(body, "n1 cannot dial n2") {
			t.Error("the doctor does not name the link")
		}

		broken.Store(false)
		time.Sleep(20 * time.Second)
		if got := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; got != 0 {
			t.Errorf("after the heal %d shards count as under-replicated", got)
		}
	})
}
