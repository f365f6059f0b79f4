package transport

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
