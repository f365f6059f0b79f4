//go:build openbugs

package membership

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// The status counts a shard as unavailable unless most of its replicas vote, by [View.Votes].
func TestBugStatusOvercountsUnavailable(t *testing.T) {
	const waits ident.Shard = 1
	view := newView([]Member{{ID: 1, Willing: true, Voteless: Shards(0).With(waits)}})
	for shard := ident.Shard(1); shard <= 200; shard++ {
		if view.Votes(1, shard) == (shard == waits) {
			t.Errorf("only the replica of shard %d waits, but that of %d is counted with it", waits, shard)
		}
	}
}
