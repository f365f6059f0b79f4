package journal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A shard's feed is its turns in the order of their commit. It has those that asked for it
// ([Turn.Feed]), and costs the others nothing.
//
// Replicas number such turns as they apply them, and write one small row for each, which leads
// from the number to the turn's history. That row lies in the turn's own slice and partition. So
// it expires with the turn, and follows it through a move or a split with no work of its own.
// Both halves of a split count on from the same number, so a number is a place in either.
//
// The price is that a reader must visit every slice for the numbers that it wants, and sort them.

// The reasons for which a feed cannot go on from a cursor. Both mean that turns may have been missed.
var (
	ErrFeedExpired = errors.New("the turns after that cursor have outlived the retention")
	ErrFeedReset   = errors.New("the shard has been recovered by force, or restored, since that cursor")
)

// FeedCursor is a place in the feed of some slices. It holds on any node.
type FeedCursor struct {
	Range ident.Range
	// Next is the number of the first turn not yet read, or zero for the oldest that is kept.
	Next uint64
	// Recoveries is how many forced recoveries the shard had had. Each may use numbers again.
	Recoveries uint32
}

// Fed is a turn in a feed.
type Fed struct {
	Actor ident.Actor
	Past
}

// feedKey sorts before the slice's history, as that of an actor with an empty address would.
func feedKey(k kind, s ident.Slice, number uint64) []byte {
	return owner{slice: s}.key(k, nil, be64(number))
}

func isFeedKey(key []byte) bool {
	return historyRing.has(kind(key[0])) && len(key) > sliceKeyLen && key[sliceKeyLen] == 0
}

// feed gives a turn the shard's next number.
func (a *appender) feed(o owner, position uint64) {
	m := a.meta
	if m.Fed++; len(m.FeedEras) == 0 || m.FeedEras[len(m.FeedEras)-1].Era != m.Era {
		m.FeedEras = append(m.FeedEras, &pb.FeedEra{Era: m.Era, First: m.Fed})
	}
	a.value = binary.BigEndian.AppendUint64(appendText(a.value[:0], o.address), position)
	a.set(owner{slice: o.slice}, historyRing.at(m.Era), nil, be64(m.Fed), a.value)
}

// Feed returns the committed turns that follow a cursor, in order, and the cursor after them.
// It looks at up to limit numbers, so a page may be short, or empty, with more to come.
//
// It reads only those of the cursor's slices that this shard has, and next.Range says which
// they are. For the others, as after a split, the same cursor must be taken to their shards.
func (s *Session) Feed(ctx context.Context, from FeedCursor, limit int) (turns []Fed, next FeedCursor, err error) {
	if !from.Range.Overlaps(s.desc.Range) {
		return nil, from, ErrMoved
	}
	if from.Next != 0 && from.Recoveries != s.desc.Epoch {
		return nil, from, ErrFeedReset
	}
	r := feedRead{limit: uint64(max(limit, 1)), FeedCursor: FeedCursor{
		Range: ident.Range{Start: max(from.Range.Start, s.desc.Range.Start), End: min(from.Range.End, s.desc.Range.End)},
		Next:  from.Next, Recoveries: s.desc.Epoch,
	}}
	expired := false
	err = s.read(ctx, func() (err error) {
		// The order matters. The iterator has every turn that meta counts. An erasure that is
		// no longer listed is finished in it. And it has lost no era that is still kept after.
		meta := s.meta.Load()
		if r.erasures, err = s.erasures(r.Range); err != nil {
			return err
		}
		return walk(s.DB, historySpan(r.Range), func(it *disk.Iterator) error {
			if expired = !r.locate(meta, s.proposedEras().oldest); expired || r.Next >= r.end {
				return nil
			}
			return r.read(it)
		})
	})
	switch {
	case err != nil:
		return nil, from, err
	case expired:
		return nil, from, ErrFeedExpired
	}
	return r.turns, r.FeedCursor, nil
}

// feedRead is the reading of one page.
type feedRead struct {
	FeedCursor // moves on with the turns
	limit      uint64
	erasures   map[string]ident.Position

	partition kind
	end       uint64 // of the numbers to read
	turns     []Fed
}

// locate chooses the numbers to read, which are all of one era. It fails if they have expired.
func (r *feedRead) locate(meta *pb.Meta, oldestEra uint32) bool {
	kept := meta.Fed + 1
	r.end = kept
	for _, f := range slices.Backward(meta.FeedEras) {
		if f.Era < oldestEra {
			break
		}
		if r.Next < kept {
			r.partition, r.end = historyRing.at(f.Era), kept
		}
		kept = f.First
	}
	r.Next = cmp.Or(r.Next, kept)
	r.end = min(r.end, r.Next+r.limit)
	return r.Next >= kept
}

// feedRow leads from a number to a turn.
type feedRow struct {
	number   uint64
	actor    ident.Actor
	position ident.Position
}

func (r *feedRead) read(it *disk.Iterator) error {
	rows, err := r.rows(it)
	if err != nil {
		return err
	}
	slices.SortFunc(rows, func(a, b feedRow) int { return cmp.Compare(a.number, b.number) })
	size := 0
	for _, row := range rows {
		if size >= limits.TurnsFull {
			r.Next = row.number
			return nil
		}
		o, turn := ownerOf(row.actor), Fed{row.actor, Past{row.position, new(pb.Record)}}
		key := o.key(r.partition, nil, be64(uint64(row.position)))
		if !it.SeekGE(key) || !bytes.Equal(it.Key(), key) {
			return cmp.Or(it.Error(), malformed(key))
		}
		if err := current(it, turn.Record); err != nil {
			return err
		}
		if row.position <= r.erasures[o.address] {
			redactRecord(turn.Record)
		}
		r.turns, size = append(r.turns, turn), size+turn.shownSize()
	}
	r.Next = r.end
	return nil
}

// rows gathers the wanted numbers from each slice. Slices with no rows in the partition cost no seek.
func (r *feedRead) rows(it *disk.Iterator) (rows []feedRow, err error) {
	for slice := r.Range.Start; slice < r.Range.End; {
		end := feedKey(r.partition, slice, r.end)
		ok := it.SeekGE(feedKey(r.partition, slice, r.Next))
		for ; ok && bytes.Compare(it.Key(), end) < 0; ok = it.Next() {
			value, err := it.Value()
			if err != nil {
				return nil, err
			}
			actor, position, whole := cutActor(value)
			if !whole || len(position) != 8 || len(it.Key()) != len(end) {
				return nil, malformed(it.Key())
			}
			rows = append(rows, feedRow{lastNumber(it.Key()), actor, ident.Position(lastNumber(position))})
		}
		if !ok || kind(it.Key()[0]) != r.partition {
			return rows, it.Error()
		}
		slice = max(slice+1, sliceOf(it.Key()))
	}
	return rows, nil
}
