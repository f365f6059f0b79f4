package archive

import (
	"context"
	"errors"
	"time"
)

// A cluster that has agreed to a standby works only for a [Lease] after it began to write a record. No record follows a
// seal, so it has stopped once the record before the seal is that old. Each side reads only its own monotonic clock.
const (
	Lease = 3 * time.Minute
	// LeaseOutlasted is longer, also by a clock that runs slow, and with the work that is under way at the end.
	LeaseOutlasted = Lease + 10*time.Second
	// RenewAfter is the age at which a lease is renewed by a [Record.Repeated], if no other record has come.
	RenewAfter = time.Minute
	// LeaseVersion is the cluster version from which every node keeps to the lease.
	LeaseVersion = 14
)

func stoppedFile(successor string) string { return "stopped/" + successor }

// NoteStopped tells a successor that no node of the sealed cluster works, so that it need not outlast the lease.
func (a *Archive) NoteStopped(ctx context.Context, successor string) error {
	_, err := a.put(ctx, stoppedFile(successor), []byte("The primary has stopped.\n"))
	return err
}

// Stopped reports whether there is such a note.
func (a *Archive) Stopped(ctx context.Context, successor string) (bool, error) {
	_, err := a.read(ctx, stoppedFile(successor))
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return err == nil, err
}
