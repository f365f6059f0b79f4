package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Two sites of twelve nodes lose their link, and one more node joins them. Each pair posts and calls both ways.
func TestBugGoBetweenRunsOutOfTunnels(t *testing.T) {
	const site, bridge = 12, 25
	withMesh(t, bridge, func(t *testing.T, m *mesh) {
		apart := func(a, b ident.Node) bool { return a != bridge && b != bridge && (a <= site) != (b <= site) }
		m.block(apart)
		var pairs sync.WaitGroup
		for from := range m.nodes {
			for to := range m.nodes {
				if apart(from, to) {
					pairs.Go(func() {
						m.wantAnswer(t, from, to, 15*time.Second)
						m.nodes[from].Post(to, KindRaft, nil)
					})
				}
			}
		}
		pairs.Wait()
	})
}

// The only go-between is lost just as the cut link is mended one way. Nobody need wait for a search to find no other.
func TestBugLostTunnelHidesAReversal(t *testing.T) {
	withMesh(t, 3, func(t *testing.T, m *mesh) {
		m.trip.Store(int64(250 * time.Millisecond))
		m.block(func(from, to ident.Node) bool { return from+to == 3 })
		m.wantAnswer(t, 1, 2, 15*time.Second)
		time.Sleep(time.Minute)
		m.block(func(from, to ident.Node) bool { return from == 1 || from == 3 || to == 3 })
		m.net.Reset(meshIP(3))
		m.wantAnswer(t, 1, 2, 7*time.Second)
	})
}

// Node 1 cannot dial node 2, and the links from all others but node 12 to node 2 drop large packets.
func TestBugTunnelDropsLargePackets(t *testing.T) {
	withMesh(t, 12, func(t *testing.T, m *mesh) {
		m.block(func(from, to ident.Node) bool { return from+to == 3 })
		for _, sound := range []ident.Node{12, 5} { // and then the tunnel's own half goes bad
			m.narrows.Store(new(func(a, b ident.Node) bool { return min(a, b) == 2 && max(a, b) != sound }))
			for began := time.Now(); ; time.Sleep(tick) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, err := m.nodes[1].Call(ctx, 2, kindEcho, make([]byte, 4000))
				cancel()
				if time.Since(began) > 20*time.Second {
					t.Fatalf("after 20 s a large call still gets %v, with %+v", err, m.nodes[1].Indirect())
				} else if err == nil {
					break
				}
			}
		}
	})
}

// narrowConn passes nothing more after a large write, while its link drops those.
type narrowConn struct {
	net.Conn
	narrow func() bool
	stuck  bool
}

func (c *narrowConn) Write(b []byte) (int, error) {
	if c.stuck = c.stuck || len(b) > 1200 && c.narrow(); c.stuck {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// Node 1 can neither dial node 2 nor signal to it, but node 2 dials node 1 well.
func TestBugTunnelledPeerIsNeverCaughtUp(t *testing.T) {
	withMesh(t, 4, func(t *testing.T, m *mesh) {
		m.block(func(from, to ident.Node) bool { return from+to == 1+2 })
		m.wantAnswer(t, 1, 2, 7*time.Second)
		m.mute.Store(2)
		m.block(func(from, to ident.Node) bool { return from == 1 && to == 2 })
		for range 50 {
			m.nodes[1].Post(2, KindRaft, nil)
			time.Sleep(tick)
		}
		if b := m.nodes[2]; b.peer(1).tunnelsIn.Load() == 0 {
			t.Error("node 1 does not come through a tunnel")
		} else if b.MayBeReliant() {
			t.Error("node 2 may rely on a go-between, although it can dial all")
		}
	})
}
