package journal

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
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
// The shard takes the age of the backup's oldest shard, so no pending call is due later than it was.
func Load(ctx context.Context, log Log, l api.Cargo) error {
	rows := &pb.Load{Rows: l.Rows, AgeMs: l.AgeMs, ErasuresMarkedFrom: uint64(l.ErasuresMarkedFrom)}
	rows.Scan = inheritedScan(log.Descriptor().Epoch)
	result, err := log.Commit(ctx, codec.Encode(&pb.Entry{Load: rows}))
	if err != nil {
		return err
	}
	return result.(*Verdict).Rejected
}

// Begun implements [replication.Beginner]. Loads come in the order of their rows' kinds, so only a fence shows that none is missing.
func (Machine) Begun(meta []byte, unapplied [][]byte) bool {
	var m pb.Meta
	return m.UnmarshalVT(meta) == nil && hosted(&m) || slices.ContainsFunc(unapplied, func(command []byte) bool {
		var e pb.Entry
		return e.UnmarshalVTUnsafe(command) == nil && e.Fence != nil
	})
}

// restoredEra is the era in which a restored shard begins. Each ring is then at the very start
// of its first partition, so no row of the backup is taken for older than it is.
const restoredEra = ringEras

// loadable reports whether a host could have written a row of that kind and size.
func loadable(row api.Row) bool {
	tooLarge := len(row.Key)+len(row.Value) > limits.Row
	return slices.Contains(kinds, kind(row.Key[0])) && !tooLarge
}

// load writes all of the rows, or rejects them all.
//
// But a forced recovery may restart a part of a shard, which then applies the rest of the whole shard's log. It must
// take its own rows from each page, since nobody will send them again. It is its group's only replica until it has
// done so, so none can differ from it. If somebody does await the verdict, they send the same rows again.
func load(tx *replication.Tx, meta *pb.Meta, l *pb.Load) (rejection error) {
	if meta.Token != 0 {
		return ErrHosted
	}
	var rows []api.Row
	for rest := api.Rows(l.Rows); len(rest) > 0; {
		row, after, ok := rest.Next()
		switch {
		case !ok || !loadable(row) || isFeedKey(row.Key):
			return ErrRows
		case !tx.Descriptor.Range.Contains(row.Slice()):
			rejection = ErrMoved
		default:
			rows = append(rows, row)
		}
		rest = after
	}
	if rejection != nil && !recovering(tx.Descriptor) {
		return rejection
	}
	for _, row := range rows {
		if kind(row.Key[0]) == kindRefused && len(row.Key) > sliceKeyLen+4 { // its era was another shard's
			row.Key = slices.Concat(row.Key[:sliceKeyLen], be32(restoredEra), row.Key[sliceKeyLen+4:])
		}
		tx.Write.Set(row.Key, row.Value)
	}
	meta.AgeMs, meta.Restored = l.AgeMs, &pb.Restored{AgeMs: l.AgeMs}
	meta.ErasuresMarkedFrom = l.ErasuresMarkedFrom
	meta.Scan = cmp.Or(meta.Scan, proto.CloneOf(l.Scan))
	meta.OldestEra, meta.Era = restoredEra-erasBack, restoredEra
	return rejection
}
