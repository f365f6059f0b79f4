package disk

import (
	"errors"
	"io"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

const (
	descriptorRetry = 10 * time.Millisecond
	// descriptorWait ends before the node would give up on a stalled disk, so that the
	// error names the cause.
	descriptorWait = 30 * time.Second
)

// syncedFiles is how many of the store's descriptors are for [tableSyncs].
func syncedFiles(limit env.FileLimit) int { return max(1, min(limit.Store()/4, maxTableSyncs)) }

// readFiles is how many Pebble may keep open, and so may the runs.
func readFiles(limit env.FileLimit) int { return max(1, (limit.Store()-syncedFiles(limit))/2) }

func outOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// retryingFS waits for a file descriptor when there is none. The node keeps some for the
// store (see env.FileLimit), but a handler or another program may still use them up.
//
// That says nothing against the disk, and unlike a failed write or sync it leaves no doubt
// about what the files hold, so it is safe to retry. Meanwhile the disk counts as stalled.
type retryingFS struct {
	vfs.FS
	log      *slog.Logger
	warnings rate.Sometimes
}

func retryOpens(files vfs.FS, log *slog.Logger) vfs.FS {
	return &retryingFS{FS: files, log: log, warnings: rate.Sometimes{Interval: descriptorWait}}
}

func retry[T any](r *retryingFS, open func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(descriptorRetry) {
		opened, err := open()
		if !outOfDescriptors(err) || time.Since(began) >= descriptorWait {
			return opened, err
		}
		r.warnings.Do(func() { r.log.Warn("the store is waiting for a file descriptor; "+descriptorAdvice, "err", err) })
	}
}

const descriptorAdvice = "raise the limit on open files (ulimit -n), or find what leaks them"

func (r *retryingFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return retry(r, func() (vfs.File, error) { return r.FS.Create(path, c) })
}

func (r *retryingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return retry(r, func() (vfs.File, error) { return r.FS.Open(path, options...) })
}

func (r *retryingFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return retry(r, func() (vfs.File, error) { return r.FS.OpenReadWrite(path, c, options...) })
}

func (r *retryingFS) OpenDir(path string) (vfs.File, error) {
	return retry(r, func() (vfs.File, error) { return r.FS.OpenDir(path) })
}

func (r *retryingFS) List(dir string) ([]string, error) {
	return retry(r, func() ([]string, error) { return r.FS.List(dir) })
}

func (r *retryingFS) Lock(path string) (io.Closer, error) {
	return retry(r, func() (io.Closer, error) { return r.FS.Lock(path) })
}

func (r *retryingFS) Unwrap() vfs.FS { return r.FS }
