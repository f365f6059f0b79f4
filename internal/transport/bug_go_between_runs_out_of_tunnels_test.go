package transport

import (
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
