package transport

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
