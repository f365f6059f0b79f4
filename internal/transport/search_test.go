package transport

import (
	"fmt"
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

// The odd and the even of 300 nodes cannot dial each other, but for one that reaches all.
func TestBugLoneGoBetweenIsFoundLate(t *testing.T) {
	for _, lone := range []ident.Node{3, 100, 201, 300} {
		t.Run(fmt.Sprint(int(lone)), func(t *testing.T) {
			withMesh(t, 300, func(t *testing.T, m *mesh) {
				m.block(func(from, to ident.Node) bool { return from%2 != to%2 && from != lone && to != lone })
				m.wantAnswer(t, 1, 2, 15*time.Second)
			})
		})
	}
}

func TestBugSpareGoBetweenIsNeverTriedAgain(t *testing.T) {
	withMesh(t, 4, func(t *testing.T, m *mesh) {
		a := m.nodes[1]
		m.block(func(from, to ident.Node) bool { return from+to == 1+2 })
		m.wantAnswer(t, 1, 2, 7*time.Second)
		time.Sleep(time.Second)
		via := a.Indirect()[0].Via
		m.block(func(from, to ident.Node) bool { return (from == 2 || to == 2) && from != via && to != via })
		if time.Sleep(time.Second); !a.Reliant() {
			t.Error("a spare that has lost its link still counts")
		}
	})
}
