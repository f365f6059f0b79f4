package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/limits"
)

const (
	minGathered, maxGathered = 4, 12
	// flushesMeanwhile is room for those that come while the gathered ones are compacted.
	flushesMeanwhile = 4
)

// flushesGathered is how many lie on top of each other before they are compacted. A compaction
// or an iterator holds a block of each, and a block is as large as its largest row.
func flushesGathered(memory int64) int {
	return int(min(max(memory/limits.Output, minGathered), maxGathered))
}

// Debt is how far compaction has fallen behind the writes, in flushes.
//
// The store never slows a write for it, since that would stop Raft. But each flush that
// waits makes reads dearer, and those take the processor from compaction, so a debt
// that is left alone feeds on itself. Whoever lets work in must heed it.
func (d *Disk) Debt() int { return int(d.debt.Load()) }

// watchDebt measures it after each flush and each compaction. Pebble tells of those
// under the lock that measuring takes.
func (d *Disk) watchDebt() {
	tolerated := int32(flushesGathered(d.cache.MaxSize()) + flushesMeanwhile)
	for {
		select {
		case <-d.reshaped:
		case <-d.stop:
			return
		}
		if d.Err() == nil {
			d.debt.Store(max(0, d.db.Metrics().Levels[0].Sublevels-tolerated))
		}
	}
}

// PaceBy makes flushes and compactions background work of a queue. Otherwise each would
// keep a processor for 10 ms at a time, and on a small machine every commit would wait for it.
func (d *Disk) PaceBy(q *admission.Queue) { d.guard.queue.Store(q) }

// pacedFile is a table being written. Pebble writes it a block at a time, without its locks.
type pacedFile struct {
	vfs.File
	slicer admission.Slicer
}

func (f *pacedFile) Write(p []byte) (int, error) {
	f.slicer.Step()
	return f.File.Write(p)
}
