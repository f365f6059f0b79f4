package disk

import (
	"encoding/binary"
	"errors"
	"slices"
)

const (
	// runSpread is the part of a boot's numbers in which they may begin. Those of a vouched boot begin beyond it.
	runSpread = 1 << (bootShift - 4)
	runsKept  = 64
)

// Runs are the sync numbers that a disk has used in each of its last boots, oldest first.
//
// A copy that has run somewhere else has numbers as high as its original's, or higher, so no mark is above them.
// But the original's marks lie beyond where the copy left their boot. Or they lie in a boot that
// each of the two began for itself, and so a boot's numbers begin at a random place.
type Runs []Run

// Run is from one sync number to another, both included.
type Run struct{ First, Last uint64 }

// Skipped reports whether the disk has surely gone past a number without using it. Another disk with its identity did, then.
func (rs Runs) Skipped(syncs uint64) bool {
	return len(rs) > 0 && BootStart(rs[0].First) <= syncs && syncs < rs[len(rs)-1].Last &&
		!slices.ContainsFunc(rs, func(r Run) bool { return r.First <= syncs && syncs <= r.Last })
}

// Runs lack the latest boot, if that was begun since the disk was opened.
func (d *Disk) Runs() Runs { return *d.boots.runs.Load() }

// Skipped is [Runs.Skipped], with a boot that was begun since the disk was opened.
func (d *Disk) Skipped(syncs uint64) bool {
	first := d.boots.first.Load() // before the runs, which then have every boot before it
	return d.Runs().with(Run{first, first}).Skipped(syncs)
}

// with adds the run of the latest boot. If they have its beginning, it goes on as far as latest does.
func (rs Runs) with(latest Run) Runs {
	switch last := rs[len(rs)-1]; {
	case latest.First > last.Last:
		return append(slices.Clip(rs), latest)
	case latest.Last > last.Last:
		return append(slices.Clip(rs[:len(rs)-1]), Run{last.First, latest.Last})
	}
	return rs
}

// Rival reports whether a number is of the disk's latest boot, but below where that began. So another life
// began the same boot. Had it drawn the higher place, it would be ahead of this disk, and chance must not decide.
func (d *Disk) Rival(syncs uint64) bool {
	first := d.boots.first.Load()
	return BootStart(first) <= syncs && syncs < first
}

// Vouched reports whether the latest boot began with a vouch. Its place then followed the clock,
// so a peer that has heard a [Disk.Rival] has heard a life that the vouch gave up.
func (d *Disk) Vouched() bool {
	first := d.boots.first.Load()
	return first-BootStart(first) >= runSpread
}

// loadRuns reads the row, which has the first and last number of each earlier boot, and the first of the latest.
func (bs *boots) loadRuns(d *Disk) error {
	syncs := d.Syncs()
	bs.runs.Store(&Runs{{BootStart(syncs), syncs}})
	return d.get(runsKey, func(row []byte) error {
		if len(row)%16 != 8 {
			return errors.New("it is no list of runs")
		}
		var runs Runs
		for ; len(row) > 8; row = row[16:] {
			runs = append(runs, Run{binary.BigEndian.Uint64(row), binary.BigEndian.Uint64(row[8:])})
		}
		// A program before cluster version 4 may have begun boots since, and recorded none.
		if first := binary.BigEndian.Uint64(row); BootStart(first) == BootStart(syncs) {
			bs.runs.Store(new(append(runs, Run{first, syncs})))
			bs.first.Store(first)
		}
		return nil
	})
}

// drain adds the row to the batch that takes a new boot's first number, and returns where those begin. For any other it returns zero.
// last is the number that was used before.
func (bs *boots) drain(b *Batch, last uint64) uint64 {
	first := bs.unsaved.Swap(nil)
	if first == nil {
		return 0
	}
	runs := bs.runs.Load().with(Run{bs.first.Load(), last})
	bs.runs.Store(&runs)
	var row []byte
	for _, r := range runs[max(len(runs)-runsKept, 0):] {
		row = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(row, r.First), r.Last)
	}
	b.Set(runsKey, binary.BigEndian.AppendUint64(row, *first))
	bs.first.Store(*first)
	return *first
}
