package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A pruning leaves a note before it deletes, and another when it is done. A note's name has the record of the oldest
// cut that may be restored, which is all that a restore needs of it. It holds a time from before which nothing is left.
const prunedDir = "pruned/"

// latestNote is empty if the archive has never been pruned, and firstCut is then zero.
func (a *Archive) latestNote(ctx context.Context) (name string, firstCut uint64, err error) {
	names, err := a.prunedNotes(ctx)
	if err != nil || len(names) == 0 {
		return "", 0, err
	}
	name = names[len(names)-1]
	firstCut, _ = numberOf(name)
	return prunedDir + name, firstCut, nil
}

// Explain replaces a failure to read a cut, if the cause is that the cut has been pruned since it was chosen.
func (a *Archive) Explain(ctx context.Context, cut *Record, failure error) error {
	if !errors.Is(failure, ErrDamaged) {
		return failure
	}
	if _, firstCut, err := a.latestNote(ctx); err != nil || firstCut <= cut.Number {
		return failure
	}
	return fmt.Errorf("%w at %s any more: it was pruned while it was being read", ErrNoCut, Stamp(cut.Cut.Until))
}

// OldestData is a time from before which the place has nothing, given any of its records.
func (a *Archive) OldestData(ctx context.Context, r *Record) (oldest time.Time, err error) {
	name, _, err := a.latestNote(ctx)
	if err != nil || name == "" {
		return r.Began, err
	}
	data, err := a.read(ctx, name)
	if err == nil {
		err = a.decode(name, data, &oldest)
	}
	if errors.Is(err, ErrDamaged) { // until the next pruning writes another
		return r.Began, nil
	}
	return oldest, err
}

func (a *Archive) prunedNotes(ctx context.Context) ([]string, error) {
	names, err := a.list(ctx, prunedDir)
	return slices.DeleteFunc(names, func(name string) bool {
		_, ours := numberOf(name)
		return !ours
	}), err
}

// Prune deletes what is needed only for times more than the archive's Keep before now. So the newest cut
// always stays, and so does one that a promotion has chosen.
// It may run beside the cluster, be interrupted, and be repeated. It counts what it has deleted.
func (a *Archive) Prune(ctx context.Context, now time.Time) (deleted int, err error) {
	newest, err := a.Newest(ctx)
	if err != nil {
		return 0, err
	}
	_, firstCut, err := a.latestNote(ctx)
	if err != nil {
		return 0, err
	}
	oldest, err := a.OldestData(ctx, newest)
	if err != nil {
		return 0, err
	}
	until := now.Add(-newest.Schedule.Keep())
	if seal := newest.Seal; seal != nil && seal.Cut.Until.Before(until) { // so that its cut is still offered
		until = seal.Cut.Until
	}
	kept, err := a.CutAt(ctx, until)
	if errors.Is(err, ErrNoCut) && firstCut != 0 {
		kept, err = a.Record(ctx, firstCut) // an earlier run may not have finished
	}
	if errors.Is(err, ErrNoCut) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	// No later record has an older base, so nothing from before this one is of use.
	base := kept.OldestBase()
	if base == nil {
		return 0, Damaged("the cut of record %d has no base", kept.Number)
	}
	// The note comes first, so that no cut is ever offered that has lost something.
	note := fmt.Sprintf("%s%012d-", prunedDir, kept.Number)
	if _, err := a.put(ctx, note+"begun", a.encode(oldest)); err != nil {
		return 0, err
	}
	if base, err = a.baseForPromotions(ctx, base, newest, now); err != nil {
		return 0, err
	}
	if deleted, err = a.deleteBelow(ctx, base.Record, newest.Seals); err != nil {
		return deleted, err
	}
	if _, err := a.put(ctx, note+"done", a.encode(base.Time)); err != nil {
		return deleted, err
	}
	notes, err := a.prunedNotes(ctx)
	for _, name := range notes {
		if err == nil && prunedDir+name < note+"done" {
			err = a.store.Delete(ctx, prunedDir+name)
		}
	}
	return deleted, err
}

// deletesAtOnce gets a day's objects of a large cluster deleted in about an hour.
const deletesAtOnce = 64

// deleteBelow goes by names alone, so that it also finds what no record has ever named.
func (a *Archive) deleteBelow(ctx context.Context, first uint64, seals []uint64) (deleted int, err error) {
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(deletesAtOnce)
	sealNames := map[string]bool{}
	for _, n := range seals {
		sealNames[numbered(recordsDir, n)] = true
	}
	remove := func(name string) {
		if !sealNames[name] {
			deleted++
			deleting.Go(func() error { return a.store.Delete(ctx, name) })
		}
	}
	err = errors.Join(
		a.eachBelow(ctx, basesDir, fmt.Sprintf("%s%012d", basesDir, first), remove),
		a.eachBelow(ctx, segmentsDir, numbered(segmentsDir, first), remove),
		a.eachBelow(ctx, recordsDir, numbered(recordsDir, first), remove))
	if failure := deleting.Wait(); failure != nil {
		return deleted, fmt.Errorf("cannot delete: %w", failure)
	}
	return deleted, err
}

// eachBelow visits the files under a folder whose names sort before a bound.
func (a *Archive) eachBelow(ctx context.Context, dir, bound string, visit func(name string)) error {
	names, err := a.list(ctx, dir)
	for _, name := range names {
		switch name = dir + name; {
		case name >= bound || err != nil:
		case strings.HasSuffix(name, "/"):
			err = a.eachBelow(ctx, name, bound, visit)
		case strings.HasPrefix(bound, dir) && strings.HasPrefix(name, dir+"."): // it may be a later file, being written
		default:
			visit(name)
		}
	}
	return err
}
