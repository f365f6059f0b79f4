package disk

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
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
	return path, sstable.NewWriter(objstorageprovider.NewFileWritable(f), s.options), nil
}

// NewTable starts a scratch table for [Disk.Ingest].
func (d *Disk) NewTable() (path string, t *Table, err error) {
	path, w, err := d.scratch.create(vfs.WriteCategoryUnspecified)
	return path, &Table{w}, err
}

// Table is a file of rows that is being written, for [Disk.Ingest].
type Table struct{ w *sstable.Writer }

// Set adds a row. Keys must rise.
func (t *Table) Set(key, value []byte) error { return t.w.Set(key, value) }

// DeleteSpan has the table remove what the store holds in a span. It spares the table's own rows.
func (t *Table) DeleteSpan(s Span) error { return t.w.DeleteRange(s.Start, s.End) }

// Close finishes the file. It is on the disk by the time that [Disk.Ingest] makes it part of the store.
func (t *Table) Close() error { return t.w.Close() }

// Ingest adds tables from [Disk.NewTable] to the store, all or none, and durably. From the call
// until its return nothing else may write in their spans, and calls must not overlap.
//
// The tables do not pass through the log. So a checkpoint comes first, or a start would replay
// older writes on top of them.
func (d *Disk) Ingest(paths []string) error {
	at, err := d.checkpoints.checkpoint()
	if err != nil {
		return err
	}
	// Only Pebble's manifest records an ingestion, and Pebble takes damage to the end of that for
	// a torn write. So the tables and the log each get a row that names it, and a start compares them.
	name := encodePosition(at)
	path, table, err := d.NewTable()
	if err != nil {
		return err
	}
	if err := errors.Join(table.Set(ingestedKey, name), table.Close()); err != nil {
		return err
	}
	if err := d.DB.tree.ingest(append(slices.Clone(paths), path)); err != nil {
		return err
	}
	b := d.DB.NewBatch()
	defer b.Close()
	b.Set(ingestLoggedKey, name)
	return errors.Join(b.Commit(), d.Err())
}
