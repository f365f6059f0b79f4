package files

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrLockedHere is why a file cannot be locked if this very process has locked it.
var ErrLockedHere = errors.New("this process has locked it already")

// exclusiveFS refuses a second lock on a file by whatever path. The system's locks keep only other processes
// out, and Pebble knows its own by their names. So two nodes of one process could share a folder through
// a link, and the first to stop would release the lock of both.
type exclusiveFS struct{ vfs.FS }

// locks are those that the process holds.
var locks struct {
	sync.Mutex
	held []*lock
}

type lock struct {
	io.Closer
	file os.FileInfo
}

func (f exclusiveFS) Lock(path string) (io.Closer, error) {
	locks.Lock()
	defer locks.Unlock()
	// The file must not be opened to find out: to close it again would release the lock.
	if file, err := os.Stat(path); err == nil && slices.ContainsFunc(locks.held, func(l *lock) bool { return os.SameFile(l.file, file) }) {
		return nil, ErrLockedHere
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	closer, err := f.FS.Lock(path)
	if err != nil {
		return nil, err
	}
	file, err := os.Stat(path)
	if err != nil {
		return nil, errors.Join(err, closer.Close())
	}
	l := &lock{closer, file}
	locks.held = append(locks.held, l)
	return l, nil
}

func (f exclusiveFS) Unwrap() vfs.FS { return f.FS }

func (l *lock) Close() error {
	locks.Lock()
	defer locks.Unlock()
	locks.held = slices.DeleteFunc(locks.held, func(other *lock) bool { return other == l })
	return l.Closer.Close()
}
