package disk

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	stampEvery = 30 * time.Second
	stampsKept = 1 << 16 // three weeks' worth at least, in 1 MiB
)

// Stamp is the time of day at which a disk made one of its syncs. The time is only ever compared
// for equality, so the clock need not be right. The zero Stamp is none.
//
// A copy that was made with the machine's memory goes on in its original's boot, and uses the same sync numbers.
// It does not use them in the same nanosecond. So a disk stamps a sync now and then, and its peers repeat the latest.
//
// Invariant: a stamp is saved by the sync that it names, and leaves the node only after that. A disk that may
// have lost syncs begins a new boot, and skips their numbers. So a disk that has used a number, and
// has not the stamp that a peer has for it, shares that number with another life.
type Stamp struct{ Syncs, Time uint64 }

type stamps struct {
	mu      sync.Mutex
	own     []Stamp   // oldest first; the last may not be synced yet
	madeAt  time.Time // of the last, if this process made it
	heard   map[ident.Node]Stamp
	unsaved []ident.Node
}

// Stamps gives this disk's latest, and the latest that [Disk.HearStamp] was given of a peer's.
func (d *Disk) Stamps(peer ident.Node) (own, theirs Stamp) {
	s := &d.stamps
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.own); n > 0 && s.own[n-1].Syncs <= d.Syncs() {
		own = s.own[n-1]
	}
	return own, s.heard[peer]
}

// HearStamp notes a peer's stamp. It is saved with the next sync, and causes none.
func (d *Disk) HearStamp(peer ident.Node, stamp Stamp) {
	s := &d.stamps
	s.mu.Lock()
	defer s.mu.Unlock()
	if stamp.Syncs > s.heard[peer].Syncs {
		if s.heard[peer] = stamp; !slices.Contains(s.unsaved, peer) {
			s.unsaved = append(s.unsaved, peer)
		}
	}
}

// Disowns reports whether a stamp is surely of another life, which made a sync under the same number as this disk.
// It is false of a sync that the disk has lost, or has forgotten.
func (d *Disk) Disowns(stamp Stamp) bool {
	if stamp.Syncs == 0 || !d.used(stamp.Syncs) {
		return false
	}
	s := &d.stamps
	s.mu.Lock()
	defer s.mu.Unlock()
	i, found := slices.BinarySearchFunc(s.own, stamp.Syncs, func(own Stamp, syncs uint64) int { return cmp.Compare(own.Syncs, syncs) })
	if found {
		return s.own[i] != stamp
	}
	return i > 0 || len(s.own) < stampsKept
}

// used reports whether the disk has surely made a sync of that number.
func (d *Disk) used(syncs uint64) bool {
	return BootStart(d.Runs()[0].First) <= syncs && syncs <= d.Syncs() && !d.Skipped(syncs)
}

// drain adds the peers' new stamps to a batch.
func (s *stamps) drain(b *Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, peer := range s.unsaved {
		b.Set(numberedKey(heardPrefix, uint64(peer)), encodePair(s.heard[peer].Syncs, s.heard[peer].Time))
	}
	s.unsaved = s.unsaved[:0]
}

// stamp adds a stamp to the batch that takes that number, if one is due.
func (s *stamps) stamp(b *Batch, number uint64, now func() time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.madeAt) < stampEvery {
		return
	}
	if len(s.own) >= stampsKept {
		b.Delete(numberedKey(stampPrefix, s.own[0].Syncs))
		s.own = s.own[1:]
	}
	stamp := Stamp{number, uint64(now().UnixNano())}
	b.Set(numberedKey(stampPrefix, number), encodePair(stamp.Syncs, stamp.Time))
	s.own, s.madeAt = append(s.own, stamp), time.Now()
}

func numberedKey(prefix []byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), n)
}

func (s *stamps) load(db Reader) error {
	s.heard = map[ident.Node]Stamp{}
	each := func(prefix []byte, keep func(ident.Node, Stamp)) error {
		return eachPeer(db, prefix, func(key ident.Node, row []byte) error {
			syncs, at, err := decodePair(row)
			keep(key, Stamp{syncs, at})
			return err
		})
	}
	return cmp.Or(
		each(stampPrefix, func(_ ident.Node, stamp Stamp) { s.own = append(s.own, stamp) }),
		each(heardPrefix, func(peer ident.Node, stamp Stamp) { s.heard[peer] = stamp }))
}
