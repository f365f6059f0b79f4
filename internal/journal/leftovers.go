package journal

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Leftover is an old value that the sweep has not rewritten.
type Leftover = pb.Leftover

// Leftovers lists every old value in the slices that the sweep has come to and not left clean, and says where the next page begins.
// It reads the values' own rows, since a row of progress has room for only a few names.
func (s *Sweeps) Leftovers(ctx context.Context, from Cursor, limit int) (page []*Leftover, next Cursor, err error) {
	l := leftoverList{db: s.DB, limit: limit}
	err = s.read(ctx, func() (failure error) {
		err := s.progressOf(sweepOldValues).each(ident.Range{Start: from.Slice(), End: s.desc.Range.End}, func(slice ident.Slice, row *pb.Swept) bool {
			var start []byte
			if slice == from.Slice() {
				start = from[len(CursorAt(slice)):]
			}
			if !row.Passed || row.Unreadable+row.Waiting > 0 {
				failure = l.addSlice(slice, row, start)
			}
			return failure == nil && l.next == nil
		})
		if err != nil {
			return err
		}
		return failure
	})
	if l.next == nil {
		l.next = CursorAt(s.desc.Range.End)
	}
	return l.page, l.next, err
}

// A page of leftovers ends once it has looked at so many rows or bytes.
const leftoverRows, leftoverBytes = 8192, 4 << 20

type leftoverList struct {
	db                 disk.Reader
	limit, rows, bytes int
	page               []*Leftover
	next               Cursor // once the page is full: a slice, and a key in it
}

func (l *leftoverList) addSlice(slice ident.Slice, progress *pb.Swept, start []byte) error {
	for _, k := range valueKinds {
		rest := sliceSpan(k, slice)
		if bytes.Compare(start, rest.End) >= 0 {
			continue
		} else if bytes.Compare(start, rest.Start) > 0 {
			rest.Start = start
		}
		err := walk(l.db, rest, func(it *disk.Iterator) error {
			for ok := it.First(); ok; ok = it.NextPrefix() {
				if len(l.page) >= l.limit || l.rows >= leftoverRows || l.bytes >= leftoverBytes {
					l.next = append(CursorAt(slice), it.Key()...)
					break
				} else if value, err := it.Value(); err != nil {
					return err
				} else if err := l.addRow(progress, it.Key(), value); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil || l.next != nil {
			return err
		}
	}
	return nil
}

func (l *leftoverList) addRow(progress *pb.Swept, key, value []byte) error {
	r, _ := cutRow(key, value)
	actor, ok := ident.ParseActor(r.address)
	if !ok {
		return malformed(key)
	}
	l.rows, l.bytes = l.rows+1, l.bytes+len(value)
	m := openRow(r.kind, r.name, r.value)
	if timer, ok := m.(*pb.Timer); ok && timer.BulkApart {
		var bulk pb.Timer
		if _, err := get(l.db, ownerOf(actor).key(kindSent, nil, slices.Concat([]byte(bulkMark), r.name)), &bulk); err != nil {
			return err
		}
		timer.Body, timer.Request, l.bytes = bulk.Body, bulk.Request, l.bytes+bulk.SizeVT()
	}
	eachSlot(m, func(s slot) {
		if isOld(m, s) {
			left := &Leftover{Actor: actor.String(), What: r.describe(m, s), Cause: untypedAnswer, Waits: true}
			if r.valueIn(actor.Type, m, s).Place != "" {
				left.Cause, left.Waits = whyLeft(progress, left)
			}
			l.page = append(l.page, left)
		}
	})
	return nil
}

// whyLeft says as much as a slice's row of progress knows.
func whyLeft(progress *pb.Swept, left *Leftover) (cause string, waits bool) {
	var ofActor []*Leftover
	for _, named := range progress.Leftovers {
		if named.Actor == left.Actor && named.What == left.What {
			return named.Cause, named.Waits
		} else if named.Actor == left.Actor {
			ofActor = append(ofActor, named)
		}
	}
	switch {
	case !progress.Passed:
		return "the sweep is not through with its slice", true
	case len(ofActor) == 1 && len(progress.Leftovers) < namedLeftovers: // any other cause would have been kept
		return ofActor[0].Cause, ofActor[0].Waits
	}
	return fmt.Sprintf("the sweep could not rewrite it; a slice keeps each of an actor's causes once, and %d in all", namedLeftovers), progress.Unreadable == 0
}
