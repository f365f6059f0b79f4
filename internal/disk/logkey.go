package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// The key is in the name of a file in the store, so that it goes wherever the logs go.
const (
	logKeyPrefix = "LOGKEY-"
	logKeyFormat = logKeyPrefix + "%d-%x" // the first log that it is for, and the secret
	secretSize   = 16 + tagSize
)

// logKey is a store's secret.
type logKey struct {
	tag []byte // of the sync markers
}

func newLogKey(_ wal.NumWAL, secret []byte) *logKey { return &logKey{tag: secret[:tagSize]} }

// findLogKey returns the store's key, or nil if it has none.
func findLogKey(files vfs.FS, store string) (*logKey, error) {
	names, err := files.List(store)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if !strings.HasPrefix(name, logKeyPrefix) {
			continue
		}
		var from uint64
		var secret []byte
		if _, err := fmt.Sscanf(name, logKeyFormat, &from, &secret); err != nil || len(secret) != secretSize {
			return nil, fmt.Errorf("%w: the key of its logs is malformed", ErrCorrupt)
		}
		return newLogKey(wal.NumWAL(from), secret), nil
	}
	return nil, err
}

// logKey returns the store's key, and first makes one if it has none.
func (f *folder) logKey() (*logKey, error) {
	if key, err := findLogKey(f.env.FS, f.store); key != nil || err != nil {
		return key, err
	}
	const from = 0
	if err := f.makeDir(f.store); err != nil {
		return nil, err
	}
	var secret []byte
	for len(secret) < secretSize {
		secret = binary.BigEndian.AppendUint64(secret, f.env.Rand.Uint64())
	}
	name := fmt.Sprintf(logKeyFormat, uint64(from), secret)
	return newLogKey(from, secret), f.createFile(f.store, name, "The logs cannot be read without this file's name.\n")
}

// wrap returns a file system that never recycles a log. Nothing marks the end of a log that
// a crash has cut short, so Pebble would read on into the old rows that the file holds.
func (k *logKey) wrap(files vfs.FS) vfs.FS { return freshLogs{files} }

type freshLogs struct{ vfs.FS }

func (f freshLogs) ReuseForWrite(old, path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(old); err != nil {
		return nil, err
	}
	return f.Create(path, c)
}
