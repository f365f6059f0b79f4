package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
