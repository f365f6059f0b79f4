package disk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// scratch is the folder of tables that are not yet part of the store. Open clears any that are left.
type scratch struct {
	files   vfs.FS
	dir     string
	options sstable.WriterOptions
	count   atomic.Uint64
}

func (s *scratch) create(c vfs.DiskWriteCategory) (path string, _ *sstable.Writer, _ error) {
	path = s.files.PathJoin(s.dir, fmt.Sprintf("%06d.sst", s.count.Add(1)))
	f, err := s.files.Create(path, c)
	if err != nil {
		return "", nil, err
	}
	// Written out as it grows, or the log's fsyncs would wait behind all of it.
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: smallTable / 2, NoSyncOnClose: true})
	return path, sstable.NewWriter(objstorageprovider.NewFileWritable(f), s.options), nil
}

// Receiving is the category of the files of a shard's copy.
const Receiving vfs.DiskWriteCategory = "copy"

// NewTable starts a table for [Disk.Ingest].
func (d *Disk) NewTable() *Table { return d.DB.tree.newTable(Receiving) }

// Table is rows that are being written to files, and are not yet part of the store.
type Table struct {
	tree     *tree
	category vfs.DiskWriteCategory

	run     *runs.Writer
	deleted []runs.Span

	// What is for Pebble, if anything is.
	rest  *sstable.Writer
	paths []string
}

func (t *tree) newTable(c vfs.DiskWriteCategory) *Table {
	return &Table{tree: t, category: c, run: t.runs.NewWriter(c)}
}

// Set adds a row. Keys must rise.
func (t *Table) Set(key, value []byte) error { return t.add(key, value, false) }

func (t *Table) add(key, value []byte, deleted bool) error {
	if inRuns(key) {
		return t.run.Add(key, value, deleted)
	} else if err := t.beginRest(); err != nil {
		return err
	} else if deleted {
		return t.rest.Delete(key)
	}
	return t.rest.Set(key, value)
}

// DeleteSpan has the table remove what the store holds in a span. It spares the table's own rows.
func (t *Table) DeleteSpan(s Span) error {
	some, all := meetsRuns(s)
	if some {
		t.deleted = append(t.deleted, runs.Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)})
	}
	if all && !t.tree.beneath() {
		return nil
	} else if err := t.beginRest(); err != nil {
		return err
	}
	return t.rest.DeleteRange(s.Start, s.End)
}

func (t *Table) beginRest() error {
	if t.rest != nil {
		return nil
	}
	path, w, err := t.tree.scratch.create(t.category)
	t.rest, t.paths = w, []string{path}
	return err
}

// Close finishes the files. They are on the disk by the time that [Disk.Ingest] makes them part of the store.
func (t *Table) Close() (err error) {
	if t.rest != nil {
		t.rest, err = nil, t.rest.Close()
	}
	return errors.Join(err, t.run.Finish())
}

// Discard removes the files of a table that was not ingested, closed or not.
func (t *Table) Discard() {
	t.run.Discard()
	_ = t.Close()
	for _, path := range t.paths {
		_ = t.tree.scratch.files.Remove(path) // or else the next start does
	}
}

// Ingest adds tables from [Disk.NewTable] to the store, all or none, and durably. From the call
// until its return nothing else may write in their spans, or trust a read of them, and calls must not overlap.
//
// The tables do not pass through the log. So a checkpoint comes first, or a start would replay
// older writes on top of them.
func (d *Disk) Ingest(tables []*Table) error {
	at, err := d.checkpoints.checkpoint()
	if err != nil {
		return err
	}
	// Only Pebble's manifest records an ingestion, and Pebble takes damage to the end of that for
	// a torn write. So the tables and the log each get a row that names it, and a start compares them.
	name := encodePosition(at)
	table := d.NewTable()
	if err := errors.Join(table.Set(ingestedKey, name), table.Close()); err != nil {
		return err
	}
	if err := d.DB.tree.ingest(append(slices.Clone(tables), table), true); err != nil {
		return err
	}
	b := d.DB.NewBatch()
	defer b.Close()
	b.Set(ingestLoggedKey, name)
	return errors.Join(b.Commit(), d.Err())
}
