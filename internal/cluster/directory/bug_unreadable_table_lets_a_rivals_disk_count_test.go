package directory

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A store whose table cannot be read has a replica of a later epoch than the table that admitted its node again.
func TestBugUnreadableTableLetsARivalsDiskCount(t *testing.T) {
	all := ident.Range{End: ident.Slices}
	own := &placement.Table{Shards: []placement.Shard{{ID: 1, Range: all, Epoch: 1}}}
	for _, c := range []struct {
		epoch            uint32
		excused, refused bool
	}{
		{epoch: 0},
		{epoch: 1},
		{epoch: 2, refused: true},
		{epoch: 2, excused: true},
	} {
		var r keptReplica
		r.Shard, r.Range, r.Epoch, r.store.Excused = 1, all, c.epoch, c.excused
		inv := inventory{replicas: []keptReplica{r}}
		if err := inv.checkAbandoned(own, nil); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
