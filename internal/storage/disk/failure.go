package disk

import (
	"errors"
	"fmt"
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

// Fail takes the disk out of service, unless err is nil. The first error counts.
func (d *Disk) Fail(err error) {
	if err == nil {
		return
	}
	if errors.Is(err, ErrReverted) {
		d.lineage.disown()
	}
	first := false
	d.failOnce.Do(func() {
		d.err, first = d.explain(err), true
		close(d.failed)
	})
	if first && (errors.Is(d.err, ErrCorrupt) || errors.Is(d.err, ErrStale)) {
		d.folder.condemn(d.err)
	}
}

// Failed is closed when the disk has failed.
func (d *Disk) Failed() <-chan struct{} { return d.failed }

// Err says why the disk failed and what to do about it. It is nil until then.
func (d *Disk) Err() error {
	select {
	case <-d.failed:
		return d.err
	default:
		return nil
	}
}

func (d *Disk) explain(err error) error {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	var advice string
	switch {
	case errors.Is(err, ErrCorrupt) && d.folder.alone.Load():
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
	return fmt.Errorf("data folder %s: %w%s", d.folder.dir, err, advice)
}

func outOfRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
