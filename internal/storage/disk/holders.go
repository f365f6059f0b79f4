package disk

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Holders is the work that keeps a [Snapshot] open for long, and can be done again: a backup, or a base of the archive.
// A snapshot keeps the rows that are replaced or deleted after it, so such work is ended before that holds a turn back.
//
// A disk that is short already must still be able to give a backup, which may be the way to a larger one.
// So a holder is ended only once half of the room that it found is gone.
type Holders struct {
	mu    sync.Mutex
	all   []*holder
	spare uint64 // at the last review, or zero before the first
}

type holder struct {
	found uint64 // what was spare as it began
	end   func()
}

// Add has end called, at most once, if the disk needs the room. That must not wait, and must have the snapshot closed soon.
// The caller calls remove when it closes the snapshot.
func (hs *Holders) Add(end func()) (remove func()) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := &holder{hs.spare, end}
	hs.all = append(hs.all, h)
	return func() {
		hs.mu.Lock()
		defer hs.mu.Unlock()
		hs.all = slices.DeleteFunc(hs.all, func(other *holder) bool { return other == h })
	}
}

// review ends the holders that are in the way, given [space.spare], and reports whether there were any.
func (hs *Holders) review(usage vfs.DiskUsage, buffer uint64) bool {
	due := hs.takeDue(usage, buffer)
	for _, h := range due {
		h.end() // without the lock, since it may call remove
	}
	return len(due) > 0
}

func (hs *Holders) takeDue(usage vfs.DiskUsage, buffer uint64) (due []*holder) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.spare = usage.AvailBytes
	hs.all = slices.DeleteFunc(hs.all, func(h *holder) bool {
		h.found = cmp.Or(h.found, hs.spare)
		ends := nearReserve(usage, buffer) && usage.AvailBytes < h.least(reserveOf(usage, buffer), buffer)
		if ends {
			due = append(due, h)
		}
		return ends
	})
	return due
}

// least is how little may be spare while the holder goes on. If it found hardly any room beyond
// the reserve, the store's own files come and go by more than that, and turns are held back with it or without.
func (h *holder) least(reserve, buffer uint64) uint64 {
	if h.found < reserve+2*buffer {
		return h.found / 2
	}
	return (h.found + reserve) / 2
}
