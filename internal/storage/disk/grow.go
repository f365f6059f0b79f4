package disk

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's write buffers begin at 256 KiB, and each is twice the last until two have
// the full size. From then on those two take turns. Each new one is allocated by the
// write that found the last one full, and all other writes wait for it.
//
// That is quick if the memory comes untouched from the system. But if a single page
// of it was freed lately, Go clears all of it, which takes 100 ms for 128 MiB. In a
// busy process that befalls about one buffer in eight. So we have them allocated
// before there is work, and right after a collection, when no such page is left.

const (
	// smallBuffer is cleared in about 30 ms, which is not worth a slower start.
	smallBuffer = 32 << 20
	// maxDoublings is more than the largest buffer needs.
	maxDoublings = 12
	// growthTime ends the growth on a slow disk, as each doubling takes several syncs.
	// Actors may be waiting for this node, and there a stall of 100 ms is nothing much.
	growthTime = 500 * time.Millisecond
)

// WithCollector has large write buffers allocated as the disk is opened. They take no
// memory until they are written to. collect hands the process's garbage back to the system, or is nil.
func WithCollector(collect func()) Option {
	return func(s *settings) { s.collect = collect }
}

// growBuffers leaves db with two buffers of the full size. Pebble has no call for this.
// But to excise a key that is in the buffer begins one of twice the size, and a flush
// then begins another like it. Should Pebble change its ways, only time is lost.
func (d *Disk) growBuffers(db *pebble.DB, full uint64, collect func()) {
	nothing := pebble.KeyRange{Start: []byte{kindNothing}, End: []byte{kindNothing, 0}}
	began := time.Now()
	d.growing.Store(true)
	defer d.growing.Store(false)
	for range maxDoublings {
		if d.Err() != nil || time.Since(began) > growthTime || db.Metrics().MemTable.Size >= full {
			return
		}
		collect()
		d.failStore(db.Delete(nothing.Start, pebble.NoSync))
		d.failStore(db.Excise(context.Background(), nothing))
		collect()
		d.flush(db)
	}
}
