package journal

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A service may have acted on a call whose turn was lost, and that no turn makes again. Only its books show that, by a
// key which the cluster does not know. The cluster knows a key from the call's timer, and for good from the row of its
// name, or from the count of equal calls. A lineage without scopes counts few calls, and has the others in its history.
//
// All shards are read for one kind of row before any is read for the next. Timers come first, so that a call which ends
// meanwhile is found in the row that its end has written.

// A page of keys ends after so many keys, or rows.
const keysInPage, keyRowsInPage = 8192, 50_000

// keyCursor is a place among the known keys.
type keyCursor struct {
	row   Cursor
	stage byte   // the index of the row's kind
	nth   uint64 // how many of the row's keys are listed already
}

// parseKeyCursor takes a plain [CursorAt] for the beginning.
func parseKeyCursor(c Cursor) keyCursor {
	if len(c) < 11 {
		return keyCursor{row: CursorAt(c.Slice())}
	}
	return keyCursor{slices.Concat(c[:2], c[11:]), c[2], binary.BigEndian.Uint64(c[3:])}
}

// encode keeps the slice first, by which a cursor is routed.
func (c keyCursor) encode() Cursor {
	return slices.Concat(c.row[:2], []byte{c.stage}, be64(c.nth), c.row[2:])
}

// KnownKeys reads a page of the keys of the shard's calls, pending or ended. It says where the cluster's next page begins.
func KnownKeys(ctx context.Context, s *Session, from Cursor) (keys []string, next Cursor, err error) {
	stages, at := []kind{kindTimer, kindSent}, parseKeyCursor(from)
	if !s.KeysByScope {
		stages = append(stages, historyRing.all()...)
	}
	if int(at.stage) >= len(stages) {
		return nil, CursorAt(ident.Slices), nil
	}
	k, after := stages[at.stage], keyCursor{row: CursorAt(s.desc.Range.End), stage: at.stage}
	if s.desc.Range.End == ident.Slices && int(at.stage)+1 < len(stages) {
		after = keyCursor{row: CursorAt(0), stage: at.stage + 1}
	}
	readPage := func(it *disk.Iterator) error {
		ok := it.SeekGE(append([]byte{byte(k)}, at.row...))
		for rows := 0; ok; rows++ {
			row, nth := Cursor(it.Key()[1:]), uint64(0)
			if slices.Equal(row, at.row) {
				nth = at.nth
			}
			count, keyAt, err := keysOfRow(k, it)
			if err != nil {
				return err
			}
			for ; nth < count && len(keys) < keysInPage; nth++ {
				keys = append(keys, keyAt(nth))
			}
			if len(keys) == keysInPage || rows == keyRowsInPage {
				after = keyCursor{slices.Clone(row), at.stage, nth}
				return nil
			}
			ok = it.Next()
		}
		return nil
	}
	err = s.read(ctx, func() error { return walk(s.DB, span(k, s.desc.Range), readPage) })
	return keys, after.encode(), err
}

// keysOfRow says how many keys the iterator's row stands for, and gives each.
func keysOfRow(k kind, it *disk.Iterator) (count uint64, keyAt func(uint64) string, err error) {
	_, rest, _ := cutText(it.Key()[sliceKeyLen:])
	name, exchange := string(rest), ""
	switch {
	case k == kindTimer:
		exchange = app.ExchangeOf(name) // or that of a question, which no service has had
	case k == kindSent && strings.HasPrefix(name, nameMark):
		exchange = name[len(nameMark):]
	case k == kindSent && strings.HasPrefix(name, kinMark):
		var equals pb.Count
		err = current(it, &equals)
		return equals.Last, func(n uint64) string { return app.Cause(name[len(kinMark):]).Nth(n).Key() }, err
	case historyRing.has(k) && !isFeedKey(it.Key()):
		var turn pb.Record
		err = current(it, &turn)
		if turn.Service != "" {
			exchange = turn.Exchange
		}
	}
	if exchange == "" {
		return 0, nil, err
	}
	return 1, func(uint64) string { return app.KeyOf(exchange) }, err
}
