package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// numbered is a name by which a listing finds the greatest number, or all below one, in a few short pages.
func numbered(dir string, n uint64) string {
	return fmt.Sprintf("%s%06d/%03d/%03d", dir, n/1e6, n/1e3%1e3, n%1e3)
}

// numberedDepth is how many names of a path [numbered] adds.
const numberedDepth = 3

// maxRecords is the last number whose name sorts in order. At ten a second it lasts for 3,000 years.
const maxRecords = 1e12 - 1

// numberOf reads the digits that a name begins with.
func numberOf(name string) (n uint64, ok bool) {
	digits, _, _ := strings.Cut(strings.TrimSuffix(name, "/"), "-")
	n, err := strconv.ParseUint(digits, 10, 63)
	return n, err == nil
}

const recordsDir = "records/"

// Append stores the next record. It fails with [io/fs.ErrExist] if another writer has taken its number.
func (a *Archive) Append(ctx context.Context, r *Record) error {
	data := a.encode(r)
	if err := a.store.Create(ctx, numbered(recordsDir, r.Number), data); err != nil {
		return fmt.Errorf("cannot write record %d: %w", r.Number, err)
	}
	r.Digest = digest(data)
	return nil
}

// Record reads one.
func (a *Archive) Record(ctx context.Context, n uint64) (*Record, error) {
	name := numbered(recordsDir, n)
	data, err := a.read(ctx, name)
	if err != nil {
		return nil, err
	}
	r := &Record{Digest: digest(data)}
	if err := a.decode(name, data, r); err != nil {
		return nil, err
	} else if r.Number != n {
		return nil, Damaged("%s holds record %d", name, r.Number)
	}
	return r, nil
}

// Follows fails unless the record was written as the next after another.
func (r *Record) Follows(before *Record) error {
	if r.Previous != before.Digest {
		return Damaged("%s does not follow %s, so one of them is from another archive",
			numbered(recordsDir, r.Number), numbered(recordsDir, before.Number))
	}
	return nil
}

// ErrEmpty means that a place has no record.
var ErrEmpty = errors.New("there is no archive in that place")

// Newest reads the last record.
func (a *Archive) Newest(ctx context.Context) (*Record, error) {
	n, err := a.NewestNumber(ctx)
	if err != nil {
		return nil, err
	}
	return a.Record(ctx, n)
}

// NewestNumber finds the last record.
func (a *Archive) NewestNumber(ctx context.Context) (uint64, error) {
	return a.greatest(ctx, recordsDir, numbered(recordsDir, maxRecords), 0, numberedDepth)
}

// greatest finds the last record under a folder whose name sorts before a bound. Its path spells above.
func (a *Archive) greatest(ctx context.Context, dir, bound string, above uint64, depth int) (uint64, error) {
	if depth == 0 {
		return above, nil
	}
	names, err := a.list(ctx, dir)
	if err != nil {
		return 0, err
	}
	for _, name := range slices.Backward(names) {
		if n, ok := numberOf(name); ok && dir+name < bound {
			if n, err := a.greatest(ctx, dir+name, bound, above*1e3+n, depth-1); !errors.Is(err, ErrEmpty) {
				return n, err
			}
		}
	}
	return 0, ErrEmpty
}

// ErrNoCut means that an archive has no cut of the time that was asked for.
var ErrNoCut = errors.New("the archive has no cut")

// Latest is the time to ask [Archive.CutAt] for the newest cut.
var Latest = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// Stamp writes a time as `restore --at` takes it.
func Stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// CutAt returns the record of the newest cut that has nothing from after a time.
func (a *Archive) CutAt(ctx context.Context, at time.Time) (*Record, error) {
	n, sound, err := a.lastBy(ctx, at)
	if err != nil {
		return nil, err
	}
	sound = cmp.Or(sound, new(Record))
	// A damaged record may have a later cut, which the operator must not miss unawares.
	if sound.Number < n && !sound.Cut.Until.Equal(at) {
		_, err := a.Record(ctx, n)
		if err != nil && sound.Cut.Record != 0 {
			return nil, fmt.Errorf("%w; the last cut before that is at %s", err, Stamp(sound.Cut.Until))
		} else if err != nil {
			return nil, err
		}
	}
	if sound.Cut.Record == 0 {
		return nil, a.noCutBy(ctx, at)
	}
	return a.Record(ctx, sound.Cut.Record)
}

// lastBy finds the last record whose cut is not known to be after a time, and the last sound one up to that.
// Records that have been pruned are left out. If none is left, both results are zero.
func (a *Archive) lastBy(ctx context.Context, at time.Time) (n uint64, sound *Record, err error) {
	hi, err := a.NewestNumber(ctx)
	if err != nil {
		return 0, nil, err
	}
	_, first, err := a.latestNote(ctx)
	if err != nil {
		return 0, nil, err
	}
	first = max(first, 1)
	for lo := first; lo <= hi; {
		middle := lo + (hi-lo)/2
		r, err := a.soundUpTo(ctx, middle, first)
		if err != nil {
			return 0, nil, err
		}
		if r != nil && r.Cut.Until.After(at) {
			hi = middle - 1
		} else {
			n, sound, lo = middle, r, middle+1
		}
	}
	return n, sound, nil
}

// soundUpTo steps back over records that are damaged or missing. It returns nil if all are, as far as first.
func (a *Archive) soundUpTo(ctx context.Context, n, first uint64) (*Record, error) {
	for n >= first {
		r, err := a.Record(ctx, n)
		if !errors.Is(err, ErrDamaged) {
			return r, err
		}
		n, err = a.greatest(ctx, recordsDir, numbered(recordsDir, n), 0, numberedDepth)
		if err != nil && !errors.Is(err, ErrEmpty) {
			return nil, err
		}
	}
	return nil, nil
}

func (a *Archive) noCutBy(ctx context.Context, at time.Time) error {
	oldest, err := a.OldestCut(ctx)
	if err != nil {
		return err
	} else if oldest.Record == 0 {
		return fmt.Errorf("%w yet; `keelhaul archive status` says why", ErrNoCut)
	}
	return fmt.Errorf("%w as old as %s; its oldest is at %s", ErrNoCut, Stamp(at), Stamp(oldest.Until))
}

// OldestCut is the first that can be restored, or zero if there is none.
func (a *Archive) OldestCut(ctx context.Context) (Cut, error) {
	_, first, err := a.latestNote(ctx)
	if err != nil {
		return Cut{}, err
	}
	if first == 0 {
		lastWithout, _, err := a.lastBy(ctx, time.Time{})
		if err != nil {
			return Cut{}, err
		}
		newest, err := a.NewestNumber(ctx)
		if err != nil || lastWithout == newest {
			return Cut{}, err
		}
		first = lastWithout + 1
	}
	r, err := a.Record(ctx, first)
	if err != nil {
		return Cut{}, err
	}
	return r.Cut, nil
}
