package node

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// A recovery under an earlier release has left no hold and no release, only the epochs of its shards.
func TestEveryShardIsAfterALossIfOneWasRecovered(t *testing.T) {
	var l losses
	sound, other := ident.Range{End: 100}, ident.Range{Start: 100, End: ident.Slices}
	for epoch := range uint32(2) {
		table := &placement.Table{Shards: []placement.Shard{{Range: sound}, {Range: other, Epoch: epoch}}}
		for range 2 {
			if hold := l.holdOf(table, replication.Descriptor{Range: sound}); hold.Held || hold.AfterLoss != (epoch > 0) {
				t.Errorf("beside a shard of epoch %d: %+v", epoch, hold)
			}
		}
	}
}
