package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Remains is what can still be read of a condemned store: its rows as they were at one
// moment, which is earlier than the last if a log is damaged. A read that needs a damaged
// part of a table fails, and never shows an older row in its place. No file is changed.
type Remains struct {
	Identity
	// Cut says why the last writes are missing. It is nil if none are.
	Cut error

	db    *pebble.DB
	files vfs.FS
	store string
}

// Open reads the store's logs. It fails if there is no telling what the store held.
func (c Condemned) Open() (*Remains, error) { return openRemains(c.files, c.Path) }

func openRemains(files vfs.FS, store string) (*Remains, error) {
	key, cut := findLogKey(files, store)
	if key != nil {
		files, cut = key.wrap(files), checkLogTail(files, store)
	} else if cut == nil {
		_, cut = firstKeyedLog(files, store)
	}
	if cut != nil && !IsDamage(cut) {
		return nil, cut
	}
	logs, err := scanLogs(files, store)
	if err != nil {
		return nil, err
	}

	// Writes after a gap would make rows that never existed together. So while Pebble
	// refuses, each log in turn, from the newest, becomes the last, and ends at its damage.
	db, err := openReadOnly(readOnlyView{FS: files}, store)
	for n := len(logs); IsDamage(err) && n > 0; n-- {
		cut = cmp.Or(cut, err)
		view := readOnlyView{FS: files, last: logs[n-1].Num}
		if view.end, _, err = readableEnd(logs[n-1]); err == nil {
			db, err = openReadOnly(view, store)
		}
	}
	if err != nil {
		return nil, err
	}
	id, err := loadIdentity(db)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &Remains{Identity: id, Cut: cut, db: db, files: files, store: store}, nil
}

// Verify reads every table, and returns the first sign that the store has lost something.
func (r *Remains) Verify() error {
	switch {
	case r.Cut != nil:
		return r.Cut
	case r.Node == 0:
		return errors.New("it has no identity")
	}
	tables, err := r.Tables()
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		if err := verifyTable(r.files, r.files.PathJoin(r.store, name)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// verifyTable checks every block, since a running node needs some that a scan does not.
func verifyTable(files vfs.FS, path string) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Merger: tallyMerger})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// Rows reads the store. It does without the tables' filters, so damage to those costs nothing.
func (r *Remains) Rows() Reader { return reader{r.db} }

// Tables gives the size of each file that holds rows, by its name. The folder may also have
// some that a compaction had replaced, or was still writing.
func (r *Remains) Tables() (map[string]uint64, error) {
	levels, err := r.db.SSTables()
	sizes := map[string]uint64{}
	for _, table := range slices.Concat(levels...) {
		sizes[table.BackingSSTNum.String()+".sst"] += table.Size
	}
	return sizes, err
}

// Close releases the store.
func (r *Remains) Close() { _ = r.db.Close() } // it has written nothing

// IsDamage reports whether an error from [Remains] says that something is lost, rather
// than that the system cannot read just now, as for want of file descriptors.
func IsDamage(err error) bool {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	return err != nil && (!fromSystem || errno == syscall.EIO || errno == syscall.ENOENT)
}

func openReadOnly(view readOnlyView, store string) (db *pebble.DB, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("the store cannot be opened: %v", p)
		}
	}()
	return openPebble(store, &pebble.Options{
		FS: view, ReadOnly: true, Merger: tallyMerger, Logger: quietLogger{},
		MaxOpenFiles: 100, // the node's own store needs its share
		// A bad table then fails the reads that need it, and nothing else.
		DisableConsistencyCheck: true,
		DisableTableStats:       true,
		EventListener:           &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
}

type quietLogger struct{}

func (quietLogger) Infof(string, ...any)              {}
func (quietLogger) Errorf(string, ...any)             {}
func (quietLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// readOnlyView shows Pebble a store that it can open without a change to any file.
type readOnlyView struct {
	vfs.FS
	last wal.NumWAL // unless zero, later logs are hidden
	end  int64      // of the last log
}

func (v readOnlyView) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (v readOnlyView) List(dir string) ([]string, error) {
	names, err := v.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		log, _, isLog := wal.ParseLogFilename(name)
		return isLog && v.last != 0 && log > v.last
	}), err
}

func (v readOnlyView) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := v.FS.Open(path, options...)
	if errors.Is(err, fs.ErrNotExist) && strings.HasSuffix(path, ".sst") {
		return vfs.NewMemFile(nil), nil // to Pebble a missing table is fatal, and an empty one only corrupt
	}
	if log, _, isLog := wal.ParseLogFilename(v.PathBase(path)); err == nil && isLog && log == v.last {
		return cutLog{f, io.LimitReader(f, v.end)}, nil
	}
	return f, err
}

type cutLog struct {
	vfs.File
	sound io.Reader
}

func (f cutLog) Read(p []byte) (int, error) { return f.sound.Read(p) }
