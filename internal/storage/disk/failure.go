package disk

import (
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// These failures condemn the store: the next [Open] sets it aside, and the node
// starts as an empty one of the same cluster. Any other failure leaves the store fit to reopen.
var (
	ErrCorrupt = errors.New("the disk is corrupt")
	ErrStale   = errors.New("the disk is out of date")
)

// ErrForked is [ErrStale] for a disk whose history is not the cluster's. Its text is saved as a reason, and must not change.
var ErrForked = fmt.Errorf("%w: it is a copy that has run elsewhere", ErrStale)

// ErrGivenUp is [ErrStale] for a disk that is newer than those which the cluster goes on with. Its text must not change either.
var ErrGivenUp = fmt.Errorf("%w: it has entries that were given up when an operator vouched for older disks", ErrStale)

// ErrReverted says that the machine has gone back in time, page and all. The disk may have
// lost nothing, so it is kept. But its page is no proof at the next [Open], as after a reboot.
var ErrReverted = errors.New("this machine has been reverted with its memory")

// failure is the one way for a disk to go out of service.
type failure struct {
	folder   *folder
	reverted func() // told of [ErrReverted]

	once   sync.Once
	failed chan struct{}
	err    error // set before failed is closed
}

// Fail takes the disk out of service, unless err is nil. The first error counts.
func (f *failure) Fail(err error) {
	if err == nil {
		return
	}
	if errors.Is(err, ErrReverted) {
		f.reverted()
	}
	first := false
	f.once.Do(func() {
		f.err, first = f.explain(err), true
		close(f.failed)
	})
	if first && (errors.Is(f.err, ErrCorrupt) || errors.Is(f.err, ErrStale)) {
		f.folder.condemn(f.err)
	}
}

// failStore fails the disk for an error that the store met by itself.
func (f *failure) failStore(err error) { f.Fail(classify(err)) }

// Failed is closed when the disk has failed.
func (f *failure) Failed() <-chan struct{} { return f.failed }

// Err says why the disk failed and what to do about it. It is nil until then.
func (f *failure) Err() error {
	select {
	case <-f.failed:
		return f.err
	default:
		return nil
	}
}

func (f *failure) explain(err error) error {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	var advice string
	switch {
	case errors.Is(err, ErrCorrupt) && f.folder.alone.Load():
		advice = "; " + restoreAdvice
	case errors.Is(err, ErrCorrupt):
		advice = "; start the node again, and it will set this data aside and be rebuilt from its peers; " +
			"if most nodes say this, see `keelhaul disk --help`"
	case outOfRoom(err):
		advice = "; the disk is full: make room and start the node again, nothing acknowledged is lost"
	case outOfDescriptors(err):
		advice = "; the disk is sound: " + descriptorAdvice + ", and start the node again"
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EROFS):
		advice = "; check the device, and start the node again on this folder or on an empty one"
	}
	return fmt.Errorf("data folder %s: %w%s", f.folder.dir, err, advice)
}

func outOfRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
