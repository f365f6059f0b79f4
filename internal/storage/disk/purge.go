package disk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// A row that is replaced or deleted stays in the store's files until a compaction happens to
// meet it, which for an old row may be never. A purge makes one meet it.
const (
	// PurgeEvery is how long a request for a purge may wait. A purge rewrites whole files
	// for the sake of a few rows, so it pays to let requests gather.
	PurgeEvery = time.Hour
	// firstPurge is sooner, or a node that restarts often would never get to it.
	firstPurge = time.Minute

	// purgeSpans is how many are held in memory, and so may share the rewriting of a file.
	purgeSpans = 10_000
)

// The rows of [KindPurge]. Each has a span in the rest of its key.
const (
	purgeAsked = 'a'
	purgeBegun = 'b' // apart, so that its deletion cannot take a later request with it
)

func purgeKey(stage byte, s Span) []byte {
	key := binary.AppendUvarint([]byte{KindPurge, stage}, uint64(len(s.Start)))
	return append(append(key, s.Start...), s.End...)
}

// Purge asks that what has been replaced or deleted in a span, up to and with this batch, should
// leave the store's files. The request is a row of the batch, so a crash loses both or neither.
// It is met within [PurgeEvery], and the time it takes to close older snapshots and to compact.
func (b *Batch) Purge(s Span) { b.Set(purgeKey(purgeAsked, wholeSlices(s)), nil) }

// sliceKeyLen is the length of a journal's kind and a slice, with which its keys begin.
const sliceKeyLen = 3

// wholeSlices widens a span within a slice to all of that. So the requests that gather take a
// bounded room, however many actors they are for, and name none.
func wholeSlices(s Span) Span {
	if len(s.Start) <= sliceKeyLen || s.Start[0] < KindJournal || s.Start[0] >= kindsEnd || !bytes.HasPrefix(s.End, s.Start[:sliceKeyLen]) {
		return s
	}
	next := binary.BigEndian.Uint32(s.Start)>>8 + 1
	return Span{Start: s.Start[:sliceKeyLen], End: binary.BigEndian.AppendUint32(nil, next)[1:]}
}

// purger meets the requests for purges.
type purger struct {
	compactor
	store       *Store
	failure     *failure
	checkpoints *checkpointer
	merger      merger
	manifests   manifestFiles
}

// foldRequests replaces the requests for single actors, which an earlier release has left, by one for each of
// their kinds. They may be most of what fills the disk, and this frees them without writing as much again.
func (p *purger) foldRequests() error {
	var rows, spans []Span // of neighbouring requests for one kind, and what they ask for
	joins := false
	err := p.requests(func(key []byte, s Span) bool {
		wide, row, last := wholeSlices(s), Span{Start: key, End: append(slices.Clip(key), 0)}, len(rows)-1
		narrow := len(wide.Start) < len(s.Start)
		// No new request can come between two keys that begin alike up to and with such a span's kind.
		if kindEnds := len(key) - len(s.End) - len(s.Start) + 1; narrow && joins && bytes.HasPrefix(rows[last].Start, key[:kindEnds]) {
			rows[last], spans[last] = cover(rows[last], row), cover(spans[last], wide)
		} else if narrow {
			rows, spans = append(rows, row), append(spans, wide)
		}
		joins = narrow
		return true
	})
	if err != nil || len(rows) == 0 {
		return err
	}
	b := p.store.NewBatch()
	defer b.Close()
	for i := range rows {
		b.DeleteSpan(rows[i])
		b.Purge(spans[i])
	}
	b.commitUnlogged()
	return p.store.flusher.flush()
}

func (p *purger) run(ctx context.Context) {
	p.failure.failStore(p.foldRequests())
	for rest := firstPurge; wake.After(ctx, rest); rest = PurgeEvery {
		for more := true; more && ctx.Err() == nil; {
			var err error
			if more, err = p.purge(ctx); ctx.Err() == nil {
				p.failure.failStore(err)
			}
		}
	}
}

// purge meets some requests, and reports whether there may be more.
func (p *purger) purge(ctx context.Context) (more bool, err error) {
	var spans []Span
	// These batches are not logged. A crash that loses them only has the purge repeated.
	begin, finish, now := p.store.NewBatch(), p.store.NewBatch(), p.db.NewBatch()
	defer func() { _ = errors.Join(begin.Close(), now.Close(), finish.Close()) }()
	err = p.requests(func(key []byte, s Span) bool {
		spans = append(spans, s)
		begin.Delete(key)
		begin.Set(purgeKey(purgeBegun, s), nil)
		finish.Delete(purgeKey(purgeBegun, s))
		return len(spans) < purgeSpans
	})
	if err != nil || len(spans) == 0 {
		return false, err
	}
	more = len(spans) == purgeSpans
	begin.commitUnlogged()
	if err := p.store.flusher.flush(); err != nil {
		return false, err
	}
	if err := p.merger.purge(ctx, spans); err != nil {
		return false, err
	}
	spans = append(spans, memtable.KindSpan(KindRunFile)) // its old rows have the keys at the ends of the old files
	_ = now.Delete([]byte{kindNothing}, nil)              // only to learn the tree's sequence number
	if err := now.Commit(pebble.NoSync); err != nil {
		return false, err
	}
	// Compaction keeps whatever an open snapshot can see, and the runs keep its files.
	for m := p.db.Metrics().Snapshots; m.Count > 0 && m.EarliestSeqNum <= now.SeqNum(); m = p.db.Metrics().Snapshots {
		if !wake.After(ctx, time.Second) {
			return false, ctx.Err()
		}
	}
	if err := p.compactEveryTable(ctx, spans); err != nil {
		return false, err
	}
	if cut, err := p.store.tree.virtualSpans(); err != nil {
		return false, err
	} else if err := p.compactEveryTable(ctx, cut); err != nil {
		return false, err
	}
	if err := p.manifests.renew(ctx); err != nil {
		return false, err
	}
	// The log has the rows too, as they were written.
	if err := p.store.log.Renew(); err != nil {
		return false, err
	}
	if _, err := p.checkpoints.checkpoint(); err != nil {
		return false, err
	}
	finish.commitUnlogged()
	return more, nil
}

// compactEveryTable has each table that meets the spans written anew.
func (p *purger) compactEveryTable(ctx context.Context, spans []Span) error {
	mark := p.db.NewBatch()
	defer mark.Close()
	for _, s := range spans {
		// No row has a range key, so this deletes nothing. But it must be merged with every file
		// of the span on its way down, even one that holds both a row and what replaced it.
		_ = mark.RangeKeyDelete(s.Start, s.End, nil)
	}
	err := mark.Commit(pebble.NoSync)
	for _, s := range spans {
		if err == nil {
			err = p.compact(ctx, s)
		}
	}
	return err
}

// requests visits them, until visit returns false.
func (p *purger) requests(visit func(key []byte, s Span) bool) error {
	it, err := p.store.NewIter(Span{Start: []byte{KindPurge}, End: []byte{KindPurge + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		key := bytes.Clone(it.Key())
		bounds := key[min(2, len(key)):]
		size, n := binary.Uvarint(bounds)
		if n <= 0 || size > uint64(len(bounds)-n) || bytes.Compare(bounds[n:n+int(size)], bounds[n+int(size):]) >= 0 {
			return errors.Join(fmt.Errorf("%w: row %x", ErrCorrupt, key), it.Close())
		}
		if !visit(key, Span{Start: bounds[n : n+int(size)], End: bounds[n+int(size):]}) {
			break
		}
	}
	return it.Close()
}
