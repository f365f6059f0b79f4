package standby

import (
	"context"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// cursor is how far a shard's logs have been read: those of the shards that it split from, and then its own.
type cursor struct {
	journal.Place
	logs []archive.Parent // from that of the place on
	last journal.Place    // that a command has led to
}

// newCursor takes a place in one of the logs.
func newCursor(at journal.Place, logs []archive.Parent) *cursor {
	i := slices.IndexFunc(logs, func(log archive.Parent) bool { return log.Generation == at.Generation })
	c := &cursor{at, logs[i:], at}
	c.passSplits()
	return c
}

func (c *cursor) passSplits() {
	for c.Position == c.logs[0].Until {
		c.logs = c.logs[1:]
		c.Generation, c.Position = c.logs[0].Generation, c.Born()
	}
}

// needs reports whether a chunk has entries that lie ahead.
func (c *cursor) needs(chunk archive.Chunk) bool {
	if chunk.Generation == c.Generation && chunk.Through.Index <= c.Index {
		return false
	}
	return slices.ContainsFunc(c.logs, func(log archive.Parent) bool {
		return log.Generation == chunk.Generation && chunk.After.Index < log.Until.Index
	})
}

// pass gives the commands of a piece that follow the cursor, each with the places that it leads from and to.
func (c *cursor) pass(p piece, apply func(command []byte, from, to journal.Place)) error {
	for step, err := range p.run.Steps(p.After) {
		switch {
		case err != nil:
			return err
		case p.Generation != c.Generation:
			return nil
		case step.To.Index <= c.Index:
			continue
		case step.From != c.Position:
			return archive.Damaged("%s does not go on from entry %d of its log", p.segment, c.Index)
		}
		c.Position, c.Record = step.To, p.record
		if step.Command != nil {
			apply(step.Command, c.last, c.Place)
			c.last = c.Place
		}
		c.passSplits()
	}
	return nil
}

// piece is a chunk that a shard needs.
type piece struct {
	archive.Chunk
	segment string
	record  uint64
	packed  []byte
	run     replication.Run
}

// A shard that is behind reads this many records at once, and then chunks up to so many bytes.
const recordsAtOnce, packedAtOnce = 32, 1 << 20

// chunkReader fetches only one shard's bytes of the segments, so a node's traffic does not grow with the cluster.
type chunkReader struct {
	// A cut falls within the last record's chunks, so the next cut begins with those.
	lastRecord *archive.Record
	lastPieces []piece
}

// read yields the needed chunks from one record through another, in order, and stops at an error.
func (r *chunkReader) read(ctx context.Context, a *archive.Archive, first uint64, last *archive.Record,
	needs func(archive.Chunk) bool) iter.Seq2[piece, error] {
	return func(yield func(piece, error) bool) {
		var before *archive.Record
		for n := first; n <= last.Number; n += recordsAtOnce {
			records, err := r.records(ctx, a, n, min(n+recordsAtOnce-1, last.Number), last)
			var pieces []piece
			for i := 0; i < len(records) && err == nil; i++ {
				if before != nil {
					err = records[i].Follows(before)
				}
				before = records[i]
				pieces = append(pieces, piecesOf(before, needs)...)
			}
			if err != nil {
				yield(piece{}, err)
				return
			}
			if !r.yieldAll(ctx, a, pieces, yield) {
				return
			}
		}
		r.lastRecord = last
	}
}

func piecesOf(r *archive.Record, needs func(archive.Chunk) bool) (pieces []piece) {
	for _, s := range r.Segments {
		for _, c := range s.Chunks {
			if needs(c) {
				pieces = append(pieces, piece{Chunk: c, segment: s.Name, record: r.Number})
			}
		}
	}
	return pieces
}

func (r *chunkReader) records(ctx context.Context, a *archive.Archive, lo, hi uint64,
	last *archive.Record) ([]*archive.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	records := make([]*archive.Record, hi-lo+1)
	var all errgroup.Group
	for i := range records {
		switch n := lo + uint64(i); {
		case n == last.Number:
			records[i] = last
		case r.lastRecord != nil && n == r.lastRecord.Number:
			records[i] = r.lastRecord
		default:
			all.Go(func() (err error) {
				records[i], err = a.Record(ctx, n)
				return err
			})
		}
	}
	return records, all.Wait()
}

func (r *chunkReader) yieldAll(ctx context.Context, a *archive.Archive, pieces []piece,
	yield func(piece, error) bool) (more bool) {
	for len(pieces) > 0 {
		n := 1
		for bytes := pieces[0].Bytes; n < min(len(pieces), recordsAtOnce) && bytes < packedAtOnce; n++ {
			bytes += pieces[n].Bytes
		}
		group := slices.Clone(pieces[:n])
		pieces = pieces[n:]
		unread := r.fetch(ctx, a, group)
		r.lastPieces = nil
		for i, p := range group { // as far as they go, so that a failure does not cost those before it
			err := unread[i]
			if err == nil {
				p.run, err = a.Unpack(p.segment, p.Chunk, p.packed)
			}
			if !yield(p, err) || err != nil {
				return false
			}
		}
		r.lastPieces = group
	}
	return true
}

// fetch fills in the pieces' bytes, and has an error for each.
func (r *chunkReader) fetch(ctx context.Context, a *archive.Archive, pieces []piece) []error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	failures := make([]error, len(pieces))
	var all sync.WaitGroup
	for i := range pieces {
		p := &pieces[i]
		same := func(had piece) bool { return had.segment == p.segment && had.Chunk == p.Chunk }
		if at := slices.IndexFunc(r.lastPieces, same); at >= 0 {
			p.packed = r.lastPieces[at].packed
			continue
		}
		all.Go(func() { p.packed, failures[i] = a.FetchChunk(ctx, p.segment, p.Chunk) })
	}
	all.Wait()
	return failures
}
