package disk

import "github.com/cockroachdb/pebble/v2"

// restingCache is enough for the indexes that a trickle of reads needs.
const restingCache = 4 << 20

// ShrinkCache empties the cache of blocks, and keeps it small until restore is called.
func (d *Disk) ShrinkCache() (restore func()) {
	buffers := d.db.Metrics().MemTable // these are charged to the cache already
	return d.cache.Reserve(max(0, int(d.cache.MaxSize())-int(buffers.Size+buffers.ZombieSize)-restingCache))
}

// flush writes out the buffer in use. It returns early if the disk fails.
func (d *Disk) flush(db *pebble.DB) {
	flushed, err := db.AsyncFlush()
	d.failStore(err)
	select {
	case <-flushed:
	case <-d.failed:
	}
}

func (d *Disk) beginFlush() {
	_, err := d.db.AsyncFlush()
	d.failStore(err)
}
