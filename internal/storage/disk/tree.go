package disk

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// tree is the rows that a store has in its files. It changes only by whole tables: see [drain].
type tree struct {
	treeReader
	db *pebble.DB
}

// openTree takes over db, whose files are in dir, even if it fails.
func openTree(db *pebble.DB, _ vfs.FS, _ string) (*tree, error) {
	return &tree{treeReader{db}, db}, nil
}

// snapshot returns the rows as they are now. The caller closes it.
func (t *tree) snapshot() treeReader { return treeReader{t.db.NewSnapshot()} }

// ingest adds tables, all or none, and durably.
func (t *tree) ingest(paths []string) error { return t.db.Ingest(context.Background(), paths) }

// treeReader reads a tree, or a snapshot of one.
type treeReader struct{ rows pebble.Reader }

func (r treeReader) Get(key []byte) ([]byte, io.Closer, error) { return r.rows.Get(key) }

func (r treeReader) NewIter(s Span) (memtable.Base, error) {
	return asBase(r.rows.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End}))
}

func (r treeReader) Close() error { return r.rows.Close() }

type pebbleIter struct{ *pebble.Iterator }

func asBase(it *pebble.Iterator, err error) (memtable.Base, error) {
	if err != nil {
		return nil, err
	}
	return pebbleIter{it}, nil
}

func (it pebbleIter) Steps() int { return it.Stats().ForwardStepCount[pebble.InternalIterCall] }
