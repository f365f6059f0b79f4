package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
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

const leftDir = "left/"

// The start is named by its time, since a change of the schedule gives it another mark.
func leftNote(startedMs int64, by ident.History) string { return fmt.Sprintf("%d-%v", startedMs, by) }

// NoteLeft says that a history ends the archiving which was started at that time. It may go on to have a standby
// elsewhere, whose seal would not come here.
func (a *Archive) NoteLeft(ctx context.Context, startedMs int64, by ident.History) error {
	_, err := a.put(ctx, leftDir+leftNote(startedMs, by), []byte("The cluster has left this archive.\n"))
	return err
}

// WasLeft reports whether one of those histories has made such a note.
func (a *Archive) WasLeft(ctx context.Context, startedMs int64, by []ident.History) (bool, error) {
	notes, err := a.list(ctx, leftDir)
	return slices.ContainsFunc(by, func(h ident.History) bool { return slices.Contains(notes, leftNote(startedMs, h)) }), err
}
