package archive

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A promotion writes a pin and then reads the pruning's note, and a pruning writes its note and then reads the pins.
// So one of them sees the other. A pin's name has the record of a cut, and the time at which it was written.
const pinsDir = "pins/"

// pinFor need only last until the seal, which then keeps the cut. The rest is for clocks that differ.
const pinFor = 6 * time.Hour

// Pin keeps a record's cut from being pruned for some hours. It fails if it is too late for that.
func (a *Archive) Pin(ctx context.Context, cut *Record, now time.Time) error {
	if _, err := a.put(ctx, fmt.Sprintf("%s%012d-%d", pinsDir, cut.Number, now.Unix()), []byte("pin\n")); err != nil {
		return err
	}
	_, firstCut, err := a.latestNote(ctx)
	if err == nil && firstCut > cut.Number {
		return fmt.Errorf("%w at %s any more: it has just been pruned", ErrNoCut, Stamp(cut.Cut.Until))
	}
	return err
}

// pinned lists the records that have a pin, and deletes the pins that have run out.
func (a *Archive) pinned(ctx context.Context, now time.Time) (records []uint64, _ error) {
	names, err := a.list(ctx, pinsDir)
	for _, name := range names {
		n, ours := numberOf(name)
		_, digits, _ := strings.Cut(name, "-")
		switch at, malformed := strconv.ParseInt(digits, 10, 64); {
		case !ours || malformed != nil:
		case now.Sub(time.Unix(at, 0)) < pinFor:
			records = append(records, n)
		default:
			err = errors.Join(err, a.store.Delete(ctx, pinsDir+name))
		}
	}
	return records, err
}

// baseForPromotions returns the oldest of a base and those that a pin or the newest record's seal needs.
func (a *Archive) baseForPromotions(ctx context.Context, base *Base, newest *Record, now time.Time) (*Base, error) {
	cuts, err := a.pinned(ctx, now)
	if err != nil {
		return nil, err
	}
	if newest.Seal != nil {
		cuts = append(cuts, newest.Seal.Cut.Record)
	}
	for _, n := range cuts {
		r, err := a.Record(ctx, n)
		if errors.Is(err, ErrDamaged) { // its pin came too late
			continue
		} else if err != nil {
			return nil, err
		}
		if needed := r.OldestBase(); needed != nil && needed.Record < base.Record {
			base = needed
		}
	}
	return base, nil
}
