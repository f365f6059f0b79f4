package journal

import (
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/codec"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/limits"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// The reasons, besides [ErrMoved], for which the journal rejects a load.
var (
	ErrHosted = errors.New("the shard has had a host, and takes no rows from a backup")
	ErrRows   = errors.New("the rows are malformed, too large, or of a newer version")
)

// Load puts rows from a backup into a shard. It may be repeated, since nothing
// else writes to a shard before its first fence, and no load does after it.
//
// The shard takes the age of the backup's oldest shard: then new turns are filed after
// all old ones, and no pending call is due later than it was.
func Load(ctx context.Context, log Log, l api.Cargo, retention time.Duration) error {
	result, err := log.Commit(ctx, codec.Encode(&pb.Entry{Load: &pb.Load{Rows: l.Rows, AgeMs: l.AgeMs, Restored: &pb.Restored{
		YoungerByMs: l.AgeMs - min(l.LeastAgeMs, l.AgeMs), UntilAgeMs: l.AgeMs + 2*uint64(retention.Milliseconds()),
	}}}))
	if err != nil {
		return err
	}
	return result.(*Verdict).Rejected
}

// leastAge is the age to expire rows by. Those that a restore took from a younger
// shard would otherwise go early, by the difference. They are all gone well within
// twice the retention.
func leastAge(ageMs uint64, r *pb.Restored) uint64 {
	if ageMs >= r.GetUntilAgeMs() {
		return ageMs
	}
	return ageMs - min(r.YoungerByMs, ageMs)
}

// load writes all of the rows, or rejects them all.
func load(tx *replication.Tx, meta *pb.Meta, l *pb.Load) (rejection error) {
	if meta.Token != 0 {
		return ErrHosted
	}
	var rows []api.Row
	for rest := api.Rows(l.Rows); len(rest) > 0; {
		row, after, ok := rest.Next()
		switch {
		case !ok || kind(row.Key[0]) < kindHead || kind(row.Key[0]) >= kindEnd || len(row.Key)+len(row.Value) > limits.Row:
			return ErrRows
		case !tx.Descriptor.Range.Contains(row.Slice()):
			return ErrMoved
		}
		rows, rest = append(rows, row), after
	}
	for _, row := range rows {
		tx.Write.Set(row.Key, row.Value)
	}
	meta.AgeMs, meta.Restored = l.AgeMs, l.Restored
	return nil
}
