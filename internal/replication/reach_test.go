package replication

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Every other peer is behind a link that drops large packets. Each is found out within a few rounds of its turn.
func TestBugSecondBadLinkIsNeverCounted(t *testing.T) {
	peers := []ident.Node{1, 2, 3, 4, 5, 6, 7, 8}
	r := reach{failures: map[ident.Node]uint32{}}
	for round := range 3 * len(peers) {
		tried := r.choose(slices.Clone(peers), round)
		passed := make([]bool, len(tried))
		for i, n := range tried {
			passed[i] = n%2 == 1
		}
		r.noteRound(tried, passed, tick(round))
		r.note(tried, passed)
	}
	for _, n := range peers {
		if r.lacks(n) != (n%2 == 0) {
			t.Errorf("node %d has failed %d trials", n, r.failed(n))
		}
	}
}
