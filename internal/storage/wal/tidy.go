package wal

import "math"

// Tidy removes the segments that a [Replay] from a position does not need: those that were released, and
// one that was made ready and never begun. The log must be closed. If it is damaged, nothing is removed.
func Tidy(f Folder, from Position) error {
	end, err := replay(f, from, func(Record) bool { return true })
	if err != nil {
		return err
	}
	return f.keepOnly(from.Segment, end.Segment)
}

// RemoveBefore is [Log.Release] for a log that is not open.
func RemoveBefore(f Folder, segment uint64) error { return f.keepOnly(segment, math.MaxUint64) }

func (f Folder) keepOnly(first, last uint64) error {
	numbers, err := f.segments()
	for _, n := range numbers {
		if n < first || n > last {
			_ = f.FS.Remove(f.path(n)) // it is only litter
		}
	}
	return err
}
