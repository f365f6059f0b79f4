package journal

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestOnlyABackupsEpochTakesASnapshot(t *testing.T) {
	db, closer, err := disk.NewMemoryStore()
	must.Do(t, err)
	defer closer.Close()
	const ticked = 1 << tickBits
	for _, c := range []struct {
		from, to uint64
		asked    uint64 // by a backup that finds the shard at from; zero if no snapshot is taken
	}{
		{0, 1, 1},
		{7, TickAfter(7), 8},
		{ticked + 1, TickAfter(ticked + 1), 0},
		{ticked + 9, BackupEpochFrom(ticked + 10), ticked + 10},
		{2 * ticked, TickAfter(2 * ticked), 0},
		{2 * ticked, BackupEpochFrom(2*ticked + 1), 2*ticked + 1},
		{ticked + 9, 2*ticked + 3, ticked + 10}, // it hears of a later tick before the backup's mark
	} {
		cuts := NewCuts(db, nil)
		whole := &replication.Descriptor{Range: ident.Range{End: ident.Slices}}
		cuts.take(whole, &pb.Meta{BackupEpoch: c.from}, &pb.Entry{BackupEpoch: c.to})
		var held []api.Cut
		if c.asked != 0 {
			held = cuts.Hold(c.asked)
		}
		if len(cuts.cuts) != len(held) || (len(held) == 1) != (c.asked != 0) {
			t.Errorf("%#x: it took %d, and serves %d", c, len(cuts.cuts), len(held))
		}
		cuts.Close()
	}
}
