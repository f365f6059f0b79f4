package disk

import "github.com/cockroachdb/pebble/v2"

const (
	// wornAfter is how much must be written before new buffers are worth their flushes.
	wornAfter = 4 << 20
	// busyAfter is how much may be written during a renewal before it is given up.
	busyAfter = 64 << 10
	// maxHeld allows for two new buffers that turn out not to be untouched.
	maxHeld = 7
	// maxQueue is how long Pebble's queue of buffers can be expected ever to have grown.
	maxQueue = 16
)

// RenewBuffers exchanges the store's two write buffers for untouched ones, which take
// no memory until they are written to. Pebble never makes them smaller, and has no
// call for this. So it is brought about by flushes, and judged by its effect: collect
// hands the process's garbage back to the system, and says how many bytes stay resident.
//
// It does nothing if little has been written since the last time, and gives up if
// work arrives, whose rows it would scatter over many small tables. It must not be
// called concurrently. Should Pebble change its ways, only memory is lost.
func (d *Disk) RenewBuffers(collect func() (resident int64)) {
	m := d.DB.Metrics()
	if m.WAL.BytesIn < d.renewedAt+wornAfter {
		return
	}
	r := renewal{disk: d, collect: collect, size: int64(m.MemTable.Size), written: m.WAL.BytesIn}
	if resident := collect(); r.replace(resident) && r.dislodge(resident) {
		d.renewedAt = r.written
	}
}

// renewal is one try at it. Its steps report whether they came to their end.
type renewal struct {
	disk    *Disk
	collect func() (resident int64)
	size    int64  // of a buffer
	written uint64 // bytes, when it began
}

// replace flushes until two new buffers in a row have added nothing to what is resident.
//
// One buffer is in use and one is spare, and a flush swaps them. But one that an
// iterator holds cannot become the spare, so the next flush allocates. Of those
// that are then let go, Pebble keeps only the last.
//
// A new buffer is untouched if all its pages come from the system. If even one was
// freed after the last collection, Go clears them all. That is rare.
func (r renewal) replace(resident int64) bool {
	var holders []*pebble.Iterator
	defer func() {
		for _, holder := range holders { // oldest first
			r.disk.failStore(holder.Close())
		}
	}()
	for untouched := 0; untouched < 2 && len(holders) < maxHeld; {
		holder, err := r.disk.DB.NewIter(nil)
		if err != nil {
			r.disk.failStore(err)
			return false
		}
		if holders = append(holders, holder); !r.flush() {
			return false
		}
		before := resident
		resident = r.collect()
		if wasSpare := len(holders) == 1; wasSpare || resident-before > r.size/2 {
			untouched = 0
		} else {
			untouched++
		}
	}
	return true
}

// dislodge flushes until both old buffers are gone from what was resident. The array
// under Pebble's queue may point to them until the queue has moved past its end.
func (r renewal) dislodge(resident int64) bool {
	for range maxQueue {
		if resident-r.collect() > r.size*3/2 {
			break
		}
		if !r.flush() {
			return false
		}
	}
	return true
}

// flush is the disk's, unless work has arrived or the disk has failed.
func (r renewal) flush() bool {
	d := r.disk
	return d.Err() == nil && d.DB.Metrics().WAL.BytesIn <= r.written+busyAfter && d.flush(d.DB)
}
