package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// Snapshot is a [Reader] of some spans as they were at one moment.
//
// It may be open for hours, as for a backup, so it must come to hold only files. It begins as a view of the
// memtable's two windows, on top of the tree. When the older window has been flushed, it takes the tree that has
// that instead. When the newer one has been, the [detacher] writes what the snapshot sees of it, within its spans.
//
// An iterator keeps what the snapshot held when it was made. So close it before a long wait, and seek again.
type Snapshot struct {
	spans    []Span
	attached *attached

	mu      sync.Mutex // never held across a read
	recent  memtable.View
	files   snapshotFiles
	release []func() // all the files that it has had, since a read may still be using the earlier ones
	closed  bool
}

// snapshotFiles is what lies under a snapshot's view of the memtable.
type snapshotFiles struct {
	treeReader
	// deleted is set once the runs have the snapshot's own rows, which are of any kind. It has the spans that hide Pebble's.
	deleted *memtable.Table
}

// NewSnapshot returns the rows of some spans as they are now, or without any, all rows. The spans
// must be in order, and apart. The store keeps the files that it has now until the snapshot is closed.
func (s *Store) NewSnapshot(spans ...Span) *Snapshot {
	if len(spans) == 0 {
		spans = []Span{{}}
	}
	for {
		view := s.recent.View()
		tree, release := s.tree.snapshot()
		snapshot := &Snapshot{
			spans: spans, attached: &s.attached,
			recent: view.Clone(), files: snapshotFiles{treeReader: tree}, release: []func(){release},
		}
		s.attached.add(snapshot) // first, so that it misses the end of no flush
		outdated := view.Outdated()
		view.Close()
		if !outdated {
			return snapshot
		}
		snapshot.Close()
	}
}

// Get implements [Reader].
func (s *Snapshot) Get(key []byte) ([]byte, io.Closer, error) {
	it, err := s.NewIter(Span{Start: key, End: append(slices.Clip(key), 0)})
	if err != nil {
		return nil, nil, err
	}
	var value []byte
	found := it.First()
	if found {
		value, err = it.Value()
		value = bytes.Clone(value)
	}
	if err := errors.Join(err, it.Close()); err != nil {
		return nil, nil, err
	} else if !found {
		return nil, nil, ErrNotFound
	}
	return value, nothingToClose, nil
}

// NewIter implements [Reader]. The span must lie within one of the snapshot's.
func (s *Snapshot) NewIter(span Span) (*Iterator, error) {
	if !slices.ContainsFunc(s.spans, func(own Span) bool { return encloses(own, span) }) {
		return nil, fmt.Errorf("a snapshot was read outside its spans, from key %x", span.Start)
	}
	s.mu.Lock()
	recent, files := s.recent.Clone(), s.files
	s.mu.Unlock()
	base, err := files.NewIter(span)
	if err != nil {
		recent.Close()
		return nil, err
	}
	return recent.NewIter(span, base), nil
}

func encloses(outer, inner Span) bool {
	return bytes.Compare(outer.Start, inner.Start) <= 0 &&
		(outer.End == nil || inner.End != nil && bytes.Compare(inner.End, outer.End) <= 0)
}

func (f snapshotFiles) NewIter(s Span) (memtable.Base, error) {
	if _, all := meetsRuns(s); f.deleted == nil || all && !f.runs.Beneath() {
		return f.treeReader.NewIter(s)
	}
	rest, err := asBase(f.rows.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End}))
	if err != nil {
		return nil, err
	}
	return f.runs.Share().NewIter(runs.Span(s), f.deleted.View().NewIter(s, rest).AsBase()), nil
}

// Close lets the store drop the rows that have been replaced since.
func (s *Snapshot) Close() {
	s.attached.remove(s)
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.recent.Close()
	for _, release := range slices.Backward(s.release) {
		release()
	}
}

// is tests the view of a snapshot that is open.
func (s *Snapshot) is(test func(memtable.View) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.closed && test(s.recent)
}

func (s *Snapshot) isClosed() bool { return !s.is(func(memtable.View) bool { return true }) }

// parts returns the newer window and the tree of a snapshot that is open. The caller closes the one, and releases the runs.
func (s *Snapshot) parts() (_ memtable.View, _ treeReader, open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return memtable.View{}, treeReader{}, false
	}
	return s.recent.Top(), treeReader{s.files.rows, s.files.runs.Share()}, true
}

// replace has the snapshot read the same rows from elsewhere, and takes over those parts.
func (s *Snapshot) replace(recent memtable.View, files snapshotFiles, release func()) {
	s.mu.Lock()
	closed := s.closed
	if !closed {
		s.recent, recent = recent, s.recent
		s.files, s.release = files, append(s.release, release)
	}
	s.mu.Unlock()
	recent.Close()
	if closed {
		release()
	}
}
