package transport

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// The round trip is just too short for any slack, and a search needs five handshakes in a row.
func TestBugFarSearchEndsTooSoon(t *testing.T) {
	withMesh(t, 3, func(t *testing.T, m *mesh) {
		m.trip.Store(int64(farAway - time.Millisecond))
		m.block(func(from, to ident.Node) bool { return from+to == 3 })
		m.wantAnswer(t, 1, 2, 12*time.Second)
	})
}

// A spare takes over without a search.
func TestBugSpareGoBetweenWaitsForASearch(t *testing.T) {
	withMesh(t, 4, func(t *testing.T, m *mesh) {
		m.trip.Store(int64(250 * time.Millisecond))
		m.block(func(from, to ident.Node) bool { return from+to == 3 })
		m.wantAnswer(t, 1, 2, 15*time.Second)
		time.Sleep(time.Minute)
		lost := m.nodes[1].Indirect()[0].Via
		m.block(func(from, to ident.Node) bool { return from+to == 3 || to == lost })
		m.net.Reset(meshIP(lost))
		m.wantAnswer(t, 1, 2, 6*time.Second)
	})
}
