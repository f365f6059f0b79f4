package disk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Remains is what can still be read of a condemned store: its rows as they were at one
// moment, which is earlier than the last if the log is damaged. A read that needs a damaged
// part of a table fails, and never shows an older row in its place. No file is changed.
type Remains struct {
	Identity
	// Cut says why the last writes are missing. It is nil if none are.
	Cut error

	rows   *Store
	tables map[string]uint64
	files  vfs.FS
	store  string
}

// Open replays the store's log, in memory. It fails if there is no telling what the store held.
func (c Condemned) Open() (*Remains, error) { return openRemains(c.files, c.Path) }

func openRemains(files vfs.FS, store string) (*Remains, error) {
	view, err := newOverlay(files, store)
	if err != nil {
		return nil, err
	}
	db, err := openForSalvage(view, store)
	if err != nil {
		return nil, err
	}
	t, err := openTree(db, runs.Config{FS: files, Dir: store, CacheBytes: restingCache, OpenFiles: 32, Damaged: func(error) {}}, nil)
	if err != nil {
		return nil, err
	}
	r := &Remains{rows: newStore(t, wal.Folder{FS: files, Dir: store}, 0), files: files, store: store}
	if err := r.load(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return r, nil
}

func (r *Remains) load() (err error) {
	if r.tables, err = r.rows.tree.tableSizes(); err != nil {
		return err
	}
	recovery, err := newRecovery(r.rows)
	if err != nil || recovery.start.from.Segment == 0 {
		return err
	}
	r.rows.entries.assumeSpilled()
	if r.Cut = recovery.run(); r.Cut != nil && !IsDamage(r.Cut) {
		return r.Cut
	}
	if err := checkIngested(r.rows); err != nil {
		return err
	}
	r.Identity, err = loadIdentity(r.rows)
	return err
}

// Verify reads every table, and returns the first sign that the store has lost something.
func (r *Remains) Verify() error {
	switch {
	case r.Cut != nil:
		return r.Cut
	case r.Node == 0:
		return errors.New("it has no identity")
	}
	return r.rows.tree.verify(context.Background(), r.files, r.store)
}

// verifyTable checks every block, since a running node needs some that a scan does not.
func verifyTable(files vfs.FS, path string) error {
	f, err := withCheckedBlocks{files}.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Merger: keepGreatest})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// Rows reads the store. It does without the tables' filters, so damage to those costs nothing.
func (r *Remains) Rows() *Store { return r.rows }

// Tables gives the size of each file that holds rows, by its name. The folder may also have
// some that a compaction had replaced, or was still writing.
func (r *Remains) Tables() (map[string]uint64, error) {
	view, sizes := r.rows.tree.runs.View(), maps.Clone(r.tables)
	defer view.Release()
	for name, size := range view.Files() {
		sizes[name] = uint64(size)
	}
	return sizes, nil
}

// Close releases the store.
func (r *Remains) Close() { _ = r.rows.tree.Close() } // it has written only to memory

// IsDamage reports whether an error from [Remains] says that something is lost, rather
// than that the system cannot read just now, as for want of file descriptors.
func IsDamage(err error) bool {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	return err != nil && (!fromSystem || errno == syscall.EIO || errno == syscall.ENOENT)
}

func openForSalvage(view overlay, store string) (db *pebble.DB, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("the store cannot be opened: %v", p)
		}
	}()
	db, _, err = openPebble(store, &pebble.Options{
		FS: view, ErrorIfNotExists: true, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: math.MaxInt32,
		Merger: keepGreatest, Logger: quietLogger{},
		MaxOpenFiles: 100, // the node's own store needs its share
		// A bad table then fails the reads that need it, and nothing else.
		DisableConsistencyCheck: true,
		DisableTableStats:       true,
		EventListener:           &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	return db, err
}

type quietLogger struct{}

func (quietLogger) Infof(string, ...any)              {}
func (quietLogger) Errorf(string, ...any)             {}
func (quietLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
