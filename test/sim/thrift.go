package sim

import (
	"bytes"
	"math/bits"
	"reflect"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A run that repeats has no garbage collector, and a file in memory leaves three times its size
// behind as it grows and is synced. thriftyFS lends each new file its buffers until it is closed.
// It changes only where a file's bytes are kept, so a seed runs as it would without.
type thriftyFS struct{ vfs.FS }

func (fs thriftyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	// Pebble offers no way to give a file a buffer. This panics if its fields change.
	node := reflect.ValueOf(file).Elem().FieldByName("n").Elem().FieldByName("mu")
	return &thriftyFile{
		File: file, isTable: strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".run"), mu: field[sync.Mutex](node, "Mutex"),
		data: loan{of: field[[]byte](node, "data")}, synced: loan{of: field[[]byte](node, "syncedData")},
	}, nil
}

func field[T any](v reflect.Value, name string) *T {
	f := v.FieldByName(name)
	return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Interface().(*T)
}

type thriftyFile struct {
	vfs.File
	isTable      bool
	mu           *sync.Mutex // the file's own
	data, synced loan
}

func (f *thriftyFile) Write(p []byte) (int, error) {
	f.makeRoom(&f.data, len(p))
	return f.File.Write(p)
}

func (f *thriftyFile) Sync() error {
	f.makeRoom(&f.synced, 0)
	return f.File.Sync()
}

func (f *thriftyFile) SyncData() error { return f.Sync() }

// makeRoom is for the file's bytes, and so many more.
func (f *thriftyFile) makeRoom(l *loan, more int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if size := len(*f.data.of) + more; size > cap(*l.of) {
		buffer := append(borrow(size), *l.of...)
		l.replace(buffer)
		l.lent = buffer
	}
}

func (f *thriftyFile) Close() error {
	f.mu.Lock()
	f.data.replace(bytes.Clone(*f.data.of))
	if f.isTable && bytes.Equal(*f.data.of, *f.synced.of) {
		f.synced.replace(*f.data.of) // nobody writes to a table again
	} else {
		f.synced.replace(bytes.Clone(*f.synced.of))
	}
	f.mu.Unlock()
	return f.File.Close()
}

// A loan is one of a file's two slices, and the buffer that was lent for it, if any.
type loan struct {
	of   *[]byte
	lent []byte
}

// spares are the buffers that were given back, by the power of two that each holds.
var spares struct {
	sync.Mutex
	of [bits.UintSize][][]byte
}

func borrow(size int) []byte {
	spares.Lock()
	defer spares.Unlock()
	power := bits.Len(uint(size - 1))
	if free := spares.of[power]; len(free) > 0 {
		spares.of[power] = free[:len(free)-1]
		return free[len(free)-1]
	}
	return make([]byte, 0, 1<<power)
}

// replace gives the file another slice, and takes back what it had borrowed.
func (l *loan) replace(with []byte) {
	if *l.of = with; l.lent == nil {
		return
	}
	spares.Lock()
	defer spares.Unlock()
	power := bits.Len(uint(cap(l.lent) - 1))
	spares.of[power], l.lent = append(spares.of[power], l.lent[:0]), nil
}
