//go:build openbugs

package transport

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Two far nodes lose their go-between before they have found a spare. An election among such nodes takes 5 s of the 15.
func TestBugFarPairIsSlowToReplaceItsGoBetween(t *testing.T) {
	withMesh(t, 4, func(t *testing.T, m *mesh) {
		m.trip.Store(int64(farAway - time.Millisecond))
		m.block(func(from, to ident.Node) bool { return from+to == 3 })
		m.wantAnswer(t, 1, 2, 15*time.Second)
		lost := meshIP(m.nodes[1].Indirect()[0].Via)
		m.net.Freeze(lost)
		defer m.net.Thaw(lost)
		m.wantAnswer(t, 1, 2, 10*time.Second)
	})
}
