package disk

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// tree is the rows that a store has in its files: in sorted runs (see sorted.go), and the rest in Pebble.
// It changes only by whole tables: see [drain].
type tree struct {
	db      *pebble.DB
	runs    *runs.Store
	scratch *scratch      // nil if it is only read
	stirred chan struct{} // wakes the [merger]
	latest  *latestRows   // for every read of db
}

// openTree takes over db, even if it fails.
func openTree(db *pebble.DB, cfg runs.Config, s *scratch) (*tree, error) {
	sorted, err := openRuns(db, cfg)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &tree{db, sorted, s, make(chan struct{}, 1), &latestRows{DB: db, excising: make(chan struct{}, 1)}}, nil
}

func (t *tree) Close() error {
	t.runs.Close()
	return t.db.Close()
}

// ingest adds tables, all or none, and durably. A reader meanwhile may see Pebble's part without the runs'.
// With replaces, the tables' rows are about those that they delete.
func (t *tree) ingest(tables []*Table, replaces bool) error {
	change := runs.Change{Replaces: replaces}
	var paths []string
	for _, table := range tables {
		change.Deleted, change.Added = append(change.Deleted, table.deleted...), append(change.Added, table.run)
		paths = append(paths, table.paths...)
	}
	defer wake.Up(t.stirred)
	return t.runs.Commit(change, t.saveWith(paths...))
}

// A row that is adopted enters a new view of the runs, and only then leaves Pebble. So these three
// take the view first, and begin again if it is no longer the latest once they have asked Pebble.

func (t *tree) Get(key []byte) ([]byte, io.Closer, error) { return t.get(key, runs.AtOnce) }

// get calls wait before it may read a file.
func (t *tree) get(key []byte, wait func()) ([]byte, io.Closer, error) {
	if !inRuns(key) {
		wait()
		return t.latest.Get(key)
	}
	for {
		r := treeReader{t.latest, t.runs.View()}
		value, closer, err := r.get(key, wait)
		if r.runs.Release(); err == nil || !t.mayHaveAdoptedSince(r.runs) {
			return value, closer, err
		}
	}
}

func (t *tree) NewIter(s Span) (memtable.Base, error) {
	for {
		r := treeReader{t.latest, t.runs.View()}
		it, err := r.NewIter(s)
		if r.runs.Release(); err != nil || !t.mayHaveAdoptedSince(r.runs) {
			return it, err
		}
		_ = it.Close() // it has read nothing
	}
}

// snapshot returns the rows as they are now. The caller releases them.
func (t *tree) snapshot() (_ treeReader, release func()) {
	defer t.latest.hold()()
	for {
		view := t.runs.View()
		r := treeReader{t.db.NewSnapshot(), view}
		if !t.mayHaveAdoptedSince(view) {
			unpin := view.Pin()
			return r, func() { unpin(); r.release() }
		}
		r.release()
	}
}

// pinned reports whether any snapshot is open.
func (t *tree) pinned() bool { return t.db.Metrics().Snapshots.Count > 0 }

func (t *tree) mayHaveAdoptedSince(v *runs.View) bool { return v.Beneath() && !t.runs.Latest(v) }

// treeReader reads a view of the runs, on top of Pebble or a snapshot of it.
type treeReader struct {
	rows pebble.Reader
	runs *runs.View
}

var nothingToClose = io.NopCloser(nil)

func (r treeReader) get(key []byte, wait func()) ([]byte, io.Closer, error) {
	if inRuns(key) {
		switch value, is, err := r.runs.GetAfter(wait, key); {
		case err != nil:
			return nil, nil, err
		case is == runs.Present:
			return value, nothingToClose, nil
		case is == runs.Deleted || !r.runs.Beneath():
			return nil, nil, ErrNotFound
		}
	}
	wait()
	return r.rows.Get(key)
}

func (r treeReader) NewIter(s Span) (rest memtable.Base, err error) {
	some, all := meetsRuns(s)
	if !all || r.runs.Beneath() {
		if rest, err = asBase(r.rows.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End})); err != nil || !some {
			return rest, err
		}
	}
	return r.runs.Share().NewIter(runs.Span(s), rest), nil
}

func (r treeReader) release() {
	r.runs.Release()
	_ = r.rows.Close() // always nil
}

type pebbleIter struct{ *pebble.Iterator }

func asBase(it *pebble.Iterator, err error) (memtable.Base, error) {
	if err != nil {
		return nil, err
	}
	return pebbleIter{it}, nil
}

func (it pebbleIter) Steps() int { return it.Stats().ForwardStepCount[pebble.InternalIterCall] }
