package transport

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
