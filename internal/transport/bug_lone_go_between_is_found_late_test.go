package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
