package replay

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/archive"
)

// A batch of segments is in memory whole, and the next is fetched meanwhile.
const batchRecords, batchBytes = 256, 64 << 20

// reader goes through an archive's log, in order.
type reader struct {
	*archive.Archive
	parallel int
	wants    func(archive.Chunk) bool
}

// batch is the next segments that have a wanted chunk, and how many records have been read to their ends with it.
type batch struct {
	segments []archive.Fetched
	records  []uint64 // of each segment
	through  uint64
	read     []*archive.Record // the records that have been read to their ends with it
}

// each gives use all wanted segments from one record through another. Nothing is given before its record
// is known to follow the one before. So if the last record is the right one, all are, once each has returned nil.
func (r reader) each(ctx context.Context, first uint64, last *archive.Record,
	use func(context.Context, batch) error) error {
	both, ctx := errgroup.WithContext(ctx)
	batches := make(chan batch)
	var unread error // does not end the use of the batch before
	both.Go(func() error {
		defer close(batches)
		unread = r.fetchAll(ctx, first, last, batches)
		return nil
	})
	both.Go(func() error {
		for b := range batches {
			if err := use(ctx, b); err != nil {
				return err
			}
		}
		return unread
	})
	return both.Wait()
}

func (r reader) fetchAll(ctx context.Context, first uint64, last *archive.Record, batches chan<- batch) error {
	var before *archive.Record
	for n := first; n <= last.Number; n += batchRecords {
		records, err := r.records(ctx, n, min(n+batchRecords-1, last.Number), last)
		if err != nil {
			return err
		}
		var b batch
		var bytes int64
		for i, record := range records {
			if before != nil {
				if err := record.Follows(before); err != nil {
					return err
				}
			}
			before, b.through, b.read = record, record.Number, append(b.read, record)
			for _, s := range record.Segments {
				if slices.ContainsFunc(s.Chunks, r.wants) {
					b.segments = append(b.segments, archive.Fetched{Segment: s})
					b.records = append(b.records, record.Number)
					bytes += s.Bytes
				}
			}
			if bytes >= batchBytes || i == len(records)-1 {
				if err := r.send(ctx, b, batches); err != nil {
					return err
				}
				b, bytes = batch{}, 0
			}
		}
	}
	return nil
}

func (r reader) records(ctx context.Context, lo, hi uint64, last *archive.Record) ([]*archive.Record, error) {
	records := make([]*archive.Record, hi-lo+1)
	err := inParallel(ctx, r.parallel, len(records), func(ctx context.Context, i int) (err error) {
		if records[i] = last; lo+uint64(i) != last.Number {
			records[i], err = r.Record(ctx, lo+uint64(i))
		}
		return err
	})
	return records, err
}

func (r reader) send(ctx context.Context, b batch, batches chan<- batch) error {
	if err := inParallel(ctx, r.parallel, len(b.segments), func(ctx context.Context, i int) (err error) {
		b.segments[i], err = r.Fetch(ctx, b.segments[i].Segment)
		return err
	}); err != nil {
		return err
	}
	select {
	case batches <- b:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func inParallel(ctx context.Context, limit, n int, do func(ctx context.Context, i int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(limit)
	for i := range n {
		all.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return do(ctx, i)
		})
	}
	return all.Wait()
}
