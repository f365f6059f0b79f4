package journal

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Reader reads a shard's committed rows, and makes their values whole.
type Reader struct {
	*tenure
	schemas   *schemas
	inherited []kind             // the partitions of inheritedRing in which the shard has rows
	positions singleflight.Group // see [Reader.Reached]

	receiptsIn atomic.Pointer[eraKinds] // see [Reader.receiptKinds]
}

// bounded runs a read of rows that may be large. It must wait for nothing but the disk.
func (s *Reader) bounded(read func() error) error {
	s.Reads.Take(nil)
	defer s.Reads.Release()
	return read()
}

// gatedStore can tell which reads need a place. [*disk.Store] is one.
type gatedStore interface {
	GetThrough(gate disk.Gate, key []byte) ([]byte, io.Closer, error)
}

// readGate takes one of [Config.Reads].
type readGate struct{ places *admission.Places }

func (g readGate) Enter() { g.places.Take(nil) }

func (g readGate) Close() error {
	g.places.Release()
	return nil
}

// get is a bounded read of one row. It needs no place if the store answers from memory.
func (s *Reader) get(key []byte, m codec.Message) (found bool, err error) {
	store, gated := s.DB.(gatedStore)
	if !gated {
		err = s.bounded(func() (err error) {
			found, err = get(s.DB, key, m)
			return err
		})
		return found, err
	}
	value, closer, err := store.GetThrough(readGate{s.Reads}, key)
	if errors.Is(err, disk.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, decode(key, value, m)
}

// walk is a bounded read of a span.
func (s *Reader) walk(rows replication.Span, f func(*disk.Iterator) error) error {
	return s.bounded(func() error { return walk(s.DB, rows, f) })
}

// read runs f once the disk is known to hold every committed turn.
//
// Readers never look at an activation: it may be ahead of what is committed. And
// the fence does not help them: a host that wakes from a pause has no idea that
// it was replaced. Only a round trip to a majority can tell.
func (s *Reader) read(ctx context.Context, f func() error) error {
	if err := s.barrier(ctx); err != nil {
		return err
	}
	return s.checked(s.bounded(f))
}

func (s *Reader) barrier(ctx context.Context) error {
	err := s.Log.Barrier(ctx)
	if errors.Is(err, replication.ErrLeadOver) {
		return ErrEnded
	}
	return err
}

// ReadApplied returns an actor's latest committed state, to a reader who has just passed the log's barrier.
func (s *Reader) ReadApplied(a ident.Actor) (ident.Position, app.State, error) {
	o := ownerOf(a)
	head, err := s.head(o)
	if err == nil {
		err = s.join(o.slice, head)
	}
	return ident.Position(head.Position), app.State{Version: head.StateVersion, Data: head.State}, s.checked(err)
}

// Past is a turn of an actor's history.
type Past struct {
	Position ident.Position
	*pb.Record
}

// shownSize is at least the size of the turn as JSON. A body and a reply are JSON
// already, and all else may have to be escaped.
func (p Past) shownSize() int {
	const fieldNames = 256
	verbatim := len(p.Body)
	if app.Ending(p.Result.GetEnding()) == app.Replied {
		verbatim += len(p.Result.Data)
	}
	return fieldNames + verbatim + limits.Escaped*(p.SizeVT()-verbatim)
}

// Full reports whether a page of history may have ended for its size.
func Full(page []Past) bool {
	size := 0
	for _, p := range page {
		size += p.shownSize()
	}
	return size >= limits.TurnsFull
}

// History returns up to limit of an actor's committed turns, from a position on.
func (s *Browser) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (turns []Past, err error) {
	o, size := ownerOf(a), 0
	var erased pb.Erasure
	page := func(it *disk.Iterator) error {
		// The actor's turns lie in one run for each era. Most readers want the latest.
		from = max(from, 1)
		runs := historyRing.live(s.proposedEras().current)
		for i, k := range runs {
			if key := o.key(k, nil, be64(uint64(from))); it.SeekGE(key) && bytes.Equal(it.Key(), key) || it.Error() != nil {
				runs = runs[:i+1]
				break
			}
		}
		for _, k := range slices.Backward(runs) {
			if it.Error() != nil {
				break // a seek would clear it, and pass a hole off as the end of a run
			}
			run := o.all(k)
			for ok := it.SeekGE(o.key(k, nil, be64(uint64(from)))); ok && run.Contains(it.Key()); ok = it.Next() {
				if len(turns) >= limit || size >= limits.TurnsFull {
					return nil
				}
				p := Past{ident.Position(lastNumber(it.Key())), new(pb.Record)}
				if err := current(it, p.Record); err != nil {
					return err
				}
				if uint64(p.Position) <= erased.Position {
					redactRecord(p.Record)
				}
				turns, size, from = append(turns, p), size+p.shownSize(), p.Position+1
			}
		}
		return nil
	}
	err = s.read(ctx, func() error {
		if _, err := get(s.DB, o.key(kindErasure, nil, nil), &erased); err != nil {
			return err
		}
		return walk(s.DB, historySpan(ident.Range{Start: o.slice, End: o.slice + 1}), page)
	})
	return turns, err
}
