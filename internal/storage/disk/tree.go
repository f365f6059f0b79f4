package disk

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tree is the rows that a store has in its files.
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

func (r treeReader) NewIter(s Span) (*pebble.Iterator, error) {
	return r.rows.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End})
}

func (r treeReader) Close() error { return r.rows.Close() }
