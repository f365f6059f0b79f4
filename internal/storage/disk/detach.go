package disk

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// detaching is the category of a snapshot's own files. They are in no list, so a start removes them.
const detaching vfs.DiskWriteCategory = "snapshot"

// attached is the snapshots that read the memtable, from the oldest on.
type attached struct {
	mu        sync.Mutex
	snapshots []*Snapshot
}

func (a *attached) add(s *Snapshot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.snapshots = append(a.snapshots, s)
}

func (a *attached) remove(s *Snapshot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.snapshots = slices.DeleteFunc(a.snapshots, func(other *Snapshot) bool { return other == s })
}

func (a *attached) matching(test func(memtable.View) bool) []*Snapshot {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(a.snapshots), func(s *Snapshot) bool { return !s.is(test) })
}

// retired lists those that keep a window in memory which has been flushed.
func (a *attached) retired() []*Snapshot { return a.matching(memtable.View.Retired) }

// rebase has the snapshots whose older window is w read that from the tree. It must come between w's flush and the next.
func (a *attached) rebase(w *memtable.Window, t *tree) {
	for _, s := range a.matching(func(v memtable.View) bool { return v.Over(w) }) {
		if top, old, open := s.parts(); open {
			old.runs.Release()
			tree, release := t.snapshot()
			s.replace(top, snapshotFiles{treeReader: tree}, release)
		}
	}
}

// detacher frees the windows that only snapshots keep in memory. No flush waits for it.
type detacher struct {
	store     *Store
	failure   *failure
	tolerated int64 // so few bytes of such windows are not worth any files
	freed     func()
}

func (d detacher) run(retired, stop <-chan struct{}) {
	for {
		select {
		case <-retired:
		case <-stop:
			return
		}
		for _, s := range d.store.attached.retired() {
			if sizes := d.store.recent.Sizes(); sizes.Total-sizes.Unflushed > d.tolerated && d.failure.Err() == nil {
				d.failure.failStore(d.detach(s))
			}
			d.freed()
		}
		d.freed() // a write may have waited for one that has since been closed
	}
}

// detach gives a snapshot runs of its own, with what it sees of its window.
func (d detacher) detach(s *Snapshot) error {
	top, tree, open := s.parts()
	if !open {
		return nil
	}
	defer top.Close()
	defer tree.runs.Release()

	rows, deleted := d.store.tree.runs.NewWriter(detaching), new(memtable.Batch)
	defer rows.Discard()
	change := runs.Change{Added: []*runs.Writer{rows}}
	for _, span := range s.spans {
		gone, changed := top.TopChanges(span)
		for _, g := range gone {
			deleted.Add(memtable.DeleteSpan, g.Start, g.End)
			change.Deleted = append(change.Deleted, runs.Span(g))
		}
		for row := range changed {
			if err := rows.Add(row.Key, row.Value, row.Deleted); err != nil || s.isClosed() {
				return err
			}
		}
	}
	if err := errors.Join(rows.Finish(), d.failure.Err()); err != nil { // a failed disk drops writes
		return err
	}
	files := snapshotFiles{treeReader{tree.rows, tree.runs.With(change)}, memtable.New(0)}
	files.deleted.Apply(deleted)
	s.replace(nothingRecent.View(), files, files.runs.Release)
	d.store.attached.remove(s)
	return nil
}

// nothingRecent is never written.
var nothingRecent = memtable.New(0)
