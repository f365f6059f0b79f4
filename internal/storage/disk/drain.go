package disk

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// flushing is the category of the files that a flush writes.
const flushing vfs.DiskWriteCategory = "flush"

// A drain gives the rows of frozen windows to a tree. It writes them as tables, which the tree
// takes all or none. So the tree never has a part of a window, whatever the order of the rows.
type drain struct {
	tree       *tree
	scratch    *scratch
	tableBytes uint64
	writers    int // how many kinds are written at once
	written    atomic.Uint64
}

// absorb calls logged before the tree may have anything of the window.
func (d *drain) absorb(w *memtable.Window, entries *spill, pace *flushPace, logged func() error) error {
	kinds := w.Kinds()
	if at, found := slices.BinarySearch(kinds, KindLog); !found && len(entries.entries) > 0 {
		kinds = slices.Insert(kinds, at, KindLog)
	}
	tables := make([]*Table, len(kinds))
	var writing errgroup.Group
	writing.SetLimit(d.writers)
	synced := make(chan error, 1)
	go func() { synced <- logged() }() // beside the tables' own fsyncs
	for i, kind := range kinds {
		writing.Go(func() (err error) {
			if tables[i] = d.tree.newTable(flushing); inRuns([]byte{kind}) {
				return writeRun(tables[i], w, kind, pace)
			}
			tables[i].paths, err = d.writeKind(w, entries, kind, pace)
			return err
		})
	}
	if err := errors.Join(writing.Wait(), <-synced); err != nil {
		return err
	}
	return d.tree.ingest(tables, false)
}

func writeRun(t *Table, w *memtable.Window, kind byte, pace *flushPace) (err error) {
	for row := range pace.rows(w.Rows(kind)) {
		if err = t.add(row.Key, row.Value, row.Deleted); err != nil {
			break
		}
	}
	for _, s := range w.Spans(memtable.KindSpan(kind)) {
		err = errors.Join(err, t.DeleteSpan(s))
	}
	return errors.Join(err, t.Close())
}

func (d *drain) writeKind(w *memtable.Window, entries *spill, kind byte, pace *flushPace) (paths []string, err error) {
	out := kindWriter{drain: d, window: w, rest: memtable.KindSpan(kind)}
	rows := w.Rows(kind)
	var unread error
	if kind == KindLog {
		rows, out.cuts = entries.over(w, &unread), d.tree.logCuts(w, entries)
	}
	older := olderRows{tree: d.tree, span: out.rest}
	for row := range pace.rows(rows) {
		// Most mail and timers come and go within a window, and the tree need not hear of them.
		if row.Deleted && row.WasSet && !older.mayHave(row.Key) {
			continue
		}
		if err = out.add(row); err != nil {
			break
		}
	}
	err = errors.Join(err, unread, older.close(), out.cutUpTo(out.rest.End), out.endTable(out.rest.End))
	return out.paths, err
}

// olderRows looks for rising keys in a tree. It reads nothing for those that come before the row that it last found.
type olderRows struct {
	tree  *tree
	span  Span
	it    memtable.Base
	valid bool
	err   error
}

func (o *olderRows) mayHave(key []byte) bool {
	switch {
	case o.err != nil:
	case o.it == nil:
		if o.it, o.err = o.tree.NewIter(o.span); o.err == nil {
			o.valid = o.it.SeekGE(key)
		}
	case o.valid && bytes.Compare(o.it.Key(), key) < 0:
		o.valid = o.it.SeekGE(key)
	}
	return o.valid && bytes.Equal(o.it.Key(), key)
}

// close fails if any answer may have been wrong.
func (o *olderRows) close() error {
	if o.it == nil {
		return o.err
	}
	return o.it.Close()
}

// kindWriter writes the tables of one kind.
type kindWriter struct {
	*drain
	window *memtable.Window
	rest   Span // what no finished table covers
	table  *sstable.Writer
	last   []byte // its last key
	paths  []string
	cuts   [][]byte // further keys before which a table must end
}

func (k *kindWriter) cutUpTo(key []byte) (err error) {
	for ; err == nil && len(k.cuts) > 0 && bytes.Compare(k.cuts[0], key) <= 0; k.cuts = k.cuts[1:] {
		err = k.endTable(k.cuts[0])
	}
	return err
}

func (k *kindWriter) add(row memtable.Row) error {
	if err := k.cutUpTo(row.Key); err != nil {
		return err
	}
	if k.table != nil && k.endsBefore(row.Key) {
		if err := k.endTable(row.Key); err != nil {
			return err
		}
	}
	if err := k.begin(); err != nil {
		return err
	}
	if k.last = row.Key; row.Deleted {
		return k.table.Delete(row.Key)
	}
	return k.table.Set(row.Key, row.Value)
}

// endsBefore prefers to end a table at an eighth of the slices. The tables of successive
// flushes then lie squarely on top of each other, and each pile can be compacted by itself.
func (k *kindWriter) endsBefore(key []byte) bool {
	limit := 2 * k.tableBytes
	if len(key) > 1 && len(k.last) > 1 && key[1]/8 != k.last[1]/8 {
		limit = k.tableBytes / 4
	}
	return k.table.Raw().EstimatedSize() >= limit
}

func (k *kindWriter) begin() error {
	if k.table != nil {
		return nil
	}
	path, table, err := k.scratch.create(flushing)
	k.paths, k.table = append(k.paths, path), table
	return err
}

// endTable adds the deleted spans up to a key. They spare the table's own rows.
func (k *kindWriter) endTable(before []byte) (err error) {
	for _, s := range k.window.Spans(Span{Start: k.rest.Start, End: before}) {
		if err := k.begin(); err != nil {
			return err
		}
		err = errors.Join(err, k.table.DeleteRange(s.Start, s.End))
	}
	table := k.table
	if k.table, k.rest.Start = nil, before; table == nil {
		return nil
	}
	if err := errors.Join(err, table.Close()); err != nil {
		return err
	}
	meta, err := table.Metadata()
	if err == nil {
		k.written.Add(meta.Size)
	}
	return err
}
