package disk

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// Heads, receipts, counts of mail and history are kept in sorted runs, beside Pebble: see package runs. Pebble has the list of their files,
// as rows of [KindRunFile], and takes a change to it in one step with the tables of the same moment. It syncs
// the folder first, and the guard has it wait for the files' own fsyncs. So no crash parts the runs from the tables.
//
// What an earlier release wrote of those kinds lies beneath the runs, until they have adopted it.

// runKinds is the kinds that are kept in runs.
var runKinds = []Span{
	{Start: []byte{KindHead}, End: []byte{KindReceived + 1}},
	{Start: []byte{KindPartition}, End: []byte{kindsEnd}},
}

func inRuns(key []byte) bool {
	return len(key) > 0 && (key[0] >= KindHead && key[0] <= KindReceived || key[0] >= KindPartition && key[0] < kindsEnd)
}

// meetsRuns reports whether any of a span's keys are of those kinds, and whether all are.
func meetsRuns(s Span) (some, all bool) {
	for _, k := range runKinds {
		if bytes.Compare(s.Start, k.End) < 0 && (s.End == nil || bytes.Compare(k.Start, s.End) < 0) {
			return true, k.Contains(s.Start) && s.End != nil && bytes.Compare(s.End, k.End) <= 0
		}
	}
	return false, false
}

// fanOf keeps fewer runs of the other kinds than of history, since a cold actor, and a busy one's every turn, looks in each of those.
func fanOf(kind byte) int {
	if kind < KindPartition || kind >= KindReceiptPartition {
		return 4
	}
	return 8
}

func openRuns(db *pebble.DB, cfg runs.Config) (*runs.Store, error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{KindRunFile}, UpperBound: []byte{KindRunFile + 1}})
	if err != nil {
		return nil, err
	}
	var list []runs.Listing
	for ok := it.First(); ok; ok = it.Next() {
		list = append(list, runs.Listing{Key: bytes.Clone(it.Key()[1:]), Value: bytes.Clone(it.Value())})
	}
	if err := it.Close(); err != nil {
		return nil, err
	}
	old, beneath, err := rowsBeneath(db)
	if err != nil {
		return nil, err
	}
	_ = old.Close() // whoever needs a damaged one will hear of it
	cfg.Fan, cfg.Mutable = fanOf, []byte{KindHead, KindSent, KindReceived}
	return runs.Open(cfg, list, beneath)
}

// rowsBeneath opens the first of [runKinds] in which Pebble may have a row, or else the last.
func rowsBeneath(db pebble.Reader) (it *pebble.Iterator, mayHave bool, err error) {
	for _, s := range runKinds {
		if it != nil {
			_ = it.Close() // it has no error
		}
		if it, err = db.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End}); err != nil || it.First() || it.Error() != nil {
			return it, true, err
		}
	}
	return it, false, nil
}

// saveWith saves the list of the runs' files together with some tables.
func (t *tree) saveWith(paths ...string) runs.Save {
	return func(changes []runs.Listing) error {
		list := t.newTable(flushing)
		for _, c := range changes {
			if err := list.add(append([]byte{KindRunFile}, c.Key...), c.Value, c.Value == nil); err != nil {
				return err
			}
		}
		if err := list.Close(); err != nil || len(paths)+len(changes) == 0 {
			return err
		}
		return t.db.Ingest(context.Background(), slices.Concat(paths, list.paths))
	}
}

// saveRuns lets go of the files that merges have replaced. Each flush does that too.
func (t *tree) saveRuns() error { return t.runs.Commit(runs.Change{}, t.saveWith()) }

// adopt moves some of the rows beneath into the runs.
func (t *tree) adopt(ctx context.Context) (dropped Span, more bool, err error) {
	more, err = t.runs.Adopt(ctx, func() (runs.Rows, error) {
		it, _, err := rowsBeneath(t.latest)
		return it, err
	}, func(adopted runs.Span) runs.Save {
		return func(changes []runs.Listing) error {
			path, w, err := t.scratch.create(flushing)
			if err != nil {
				return err
			}
			// From the kind's start, so that Pebble can drop the tables that two steps have shared.
			dropped = Span{Start: adopted.Start[:1], End: adopted.End}
			if err := errors.Join(w.DeleteRange(dropped.Start, dropped.End), w.Close()); err != nil {
				return err
			}
			return t.saveWith(path)(changes)
		}
	})
	return dropped, more, err
}

func (t *tree) beneath() bool {
	v := t.runs.View()
	defer v.Release()
	return v.Beneath()
}
