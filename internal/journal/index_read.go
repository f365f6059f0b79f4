package journal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// IndexPlace is an entry's place in the order of a whole index: its key, with the value before the
// slice and no more of the rest than its actor. It names no shard, so it holds through splits and moves.
type IndexPlace []byte

// Parse reports false for what is no place.
func (p IndexPlace) Parse() (app.IndexValue, ident.Actor, bool) {
	escaped, rest, _ := bytes.Cut(p, valueEnd)
	a, _, ok := cutActor(rest[min(2, len(rest)):])
	value := bytes.ReplaceAll(escaped, []byte{0, 0xff}, []byte{0})
	return value, a, ok && bytes.Equal(p, append(appendValue(nil, value), CursorOf(a)...))
}

// entryPrefixLen is what an entry's key has before its value.
const entryPrefixLen = sliceKeyLen + 1 + 8

// appendPlace adds that of an entry's key.
func appendPlace(p IndexPlace, key []byte) IndexPlace {
	escaped, actor, _ := bytes.Cut(key[entryPrefixLen:], valueEnd)
	return append(append(append(append(p, escaped...), valueEnd...), key[1:sliceKeyLen]...), actor...)
}

// ErrNoIndex means that the session's program does not declare an index, or not in that version.
var ErrNoIndex = errors.New("the host's program lacks the index")

// Unbuilt is the error for an index that has yet to be built or checked in a shard.
type Unbuilt struct {
	Slices   int       // that are left
	Checking bool      // nothing is known to be wrong
	Stuck    *Leftover // a state that it could not index, or nil
}

func (u Unbuilt) Error() string { return fmt.Sprintf("%d slices have yet to be indexed", u.Slices) }

// IndexReader reads one index in some of a shard's slices, with every turn that was committed before it was made.
//
// It costs a seek in each slice to look for anything at all. That takes too long to hold one of [Config.Reads] for,
// and entries are small. Instead it calls pace often, which may wait, and gives up when that fails.
type IndexReader struct {
	// Slices are those that were asked for and that the shard has.
	Slices ident.Range

	s     *Reader
	index uint64
	keys  api.KeyPrefixes // it sees no other actor's entries
	pace  func() error
}

// ReadIndex fails unless the index is built in all of the shard.
func (s *Indexing) ReadIndex(ctx context.Context, index uint64, in ident.Range, pace func() error) (*IndexReader, error) {
	if err := s.barrier(ctx); err != nil { // first, so that a deposed host gives no verdict
		return nil, err
	} else if err := s.checkBuilt(ctx, index); err != nil {
		return nil, err
	}
	in.End = min(in.End, s.desc.Range.End)
	return &IndexReader{in, s.Reader, index, api.Visible(ctx), pace}, nil
}

func (s *Indexing) checkBuilt(ctx context.Context, index uint64) error {
	if !s.declares(index) {
		return ErrNoIndex
	}
	if slices.Contains(s.indexWork.unbuilt, index) {
		if err := s.checkEnded(s.sweeps.progressOf(sweepIndexes)); err != nil {
			return err
		}
	}
	return s.indexWork.check.await(ctx, index)
}

// checkEnded returns [Unbuilt] while a job has work left.
func (s *Indexing) checkEnded(progress *sweepProgress) error {
	status := progress.status()
	unbuilt := Unbuilt{Slices: status.Slices}
	switch {
	case status.Unknown:
		unbuilt.Slices = int(s.desc.Range.End - s.desc.Range.Start)
	case status.Unreadable+status.Waiting > 0:
		err := progress.each(s.desc.Range, func(_ ident.Slice, row *pb.Swept) bool {
			if len(row.Leftovers) > 0 {
				unbuilt.Stuck = row.Leftovers[0]
			}
			return unbuilt.Stuck == nil
		})
		if err := s.checked(err); err != nil {
			return err
		}
	case status.Slices == 0:
		return nil
	}
	return unbuilt
}

// Count counts the entries that have some values. One iterator sees them all, so no actor counts twice.
func (r *IndexReader) Count(values app.IndexRange) (count int64, err error) {
	err = r.scan(values, nil, func([]byte) scanMove {
		count++
		return nextEntry
	})
	return count, err
}

// First returns, in order, the first places that have some values and come after a place, which may be nil.
func (r *IndexReader) First(values app.IndexRange, after IndexPlace, limit int) (first []IndexPlace, err error) {
	if value, _, ok := after.Parse(); ok {
		values.From = value
	}
	lowest := appendValue(nil, values.From)
	var place IndexPlace
	err = r.scan(values, after, func(key []byte) scanMove {
		place = appendPlace(place[:0], key)
		if len(first) == limit {
			if bytes.Compare(place, first[limit-1]) > 0 {
				return nextSlice
			}
			first = first[:limit-1]
		}
		at, _ := slices.BinarySearchFunc(first, place, IndexPlace.Compare)
		if first = slices.Insert(first, at, slices.Clone(place)); len(first) == limit && bytes.HasPrefix(first[limit-1], lowest) {
			return noFurther // no later slice has a place before these
		}
		return nextEntry
	})
	return first, err
}

// Compare orders places.
func (p IndexPlace) Compare(other IndexPlace) int { return bytes.Compare(p, other) }

// scanMove says where a scan goes from an entry.
type scanMove int

const (
	nextEntry scanMove = iota
	nextSlice
	noFurther
)

// scan visits each slice's entries that have some values. If there is a place to begin after, it has the first of those.
func (r *IndexReader) scan(values app.IndexRange, after IndexPlace, visit func(key []byte) scanMove) error {
	if !values.Contains(values.From) { // it is empty
		return r.s.checked(nil)
	}
	prefix := appendSlice(nil, kindIndex, 0)
	from := appendEntryOrder(slices.Clip(prefix), r.index, values.From)
	to := appendEntryOrder(slices.Clip(prefix), r.index, values.To)
	_, last, resumes := after.Parse()
	resumesIn := ownerOf(last)
	within := func(key []byte) bool {
		return bytes.HasPrefix(key, from[:entryPrefixLen]) && (values.To == nil || bytes.Compare(key[sliceKeyLen:], to[sliceKeyLen:]) < 0)
	}
	var late error
	err := walk(r.s.DB, span(kindIndex, r.Slices), func(it *disk.Iterator) error {
		var start []byte
		for slice := r.Slices.Start; slice < r.Slices.End; slice = max(slice+1, sliceOf(it.Key())) {
			if late = r.pace(); late != nil {
				return nil
			}
			appendSlice(from[:0], kindIndex, slice)
			if start = append(start[:0], from...); resumes && slice < resumesIn.slice {
				start[len(start)-1]++ // past all that have this very value
			} else if resumes && slice == resumesIn.slice {
				start = append(appendText(start, resumesIn.address), 0)
			}
			for ok := it.SeekGE(start); ok && within(it.Key()); ok = it.Next() {
				if !r.sees(it.Key()) {
					continue
				} else if move := visit(it.Key()); move == noFurther {
					return nil
				} else if move == nextSlice {
					break
				}
			}
			if !it.Valid() {
				return nil
			}
		}
		return nil
	})
	return errors.Join(r.s.checked(err), late)
}

// sees reports whether an entry is of one of the reader's keys.
func (r *IndexReader) sees(key []byte) bool {
	if len(r.keys) == 0 {
		return true
	}
	_, address, _ := bytes.Cut(key[entryPrefixLen:], valueEnd)
	a, _, ok := cutActor(address)
	return ok && r.keys.Cover(a.Key)
}

// Position is that of the latest turn of a place's actor. It is 0 if that no longer has the place, or is not in the reader's slices.
func (r *IndexReader) Position(p IndexPlace) (ident.Position, error) {
	value, a, ok := p.Parse()
	if !ok || !r.Slices.Contains(a.Slice()) {
		return 0, nil
	} else if err := r.pace(); err != nil {
		return 0, err
	}
	// The head comes first. An entry that is there afterwards, and is no newer, was there at that position.
	position, err := r.s.Reached(a)
	if err != nil {
		return 0, err
	}
	row, err := copyOf(r.s.DB, ownerOf(a).key(kindIndex, appendEntryOrder(nil, r.index, value), nil))
	if since, n := binary.Uvarint(row); n <= 0 || since > uint64(position) {
		position = 0
	}
	return position, r.s.checked(err)
}
