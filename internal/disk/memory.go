package disk

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"
)

const (
	// restingCache is enough for the indexes that a trickle of reads needs.
	restingCache = 4 << 20
	// longLog is the size from which a replay leaves much memory behind.
	longLog = 8 << 20
)

// ShrinkCache empties the cache of blocks, and keeps it small until restore is called.
func (d *Disk) ShrinkCache() (restore func()) {
	buffers := d.db.Metrics().MemTable // these are charged to the cache already
	return d.cache.Reserve(max(0, int(d.cache.MaxSize())-int(buffers.Size+buffers.ZombieSize)-restingCache))
}

// flush writes out the buffer in use, and reports whether that ended before the disk failed.
func (d *Disk) flush(db *pebble.DB) bool {
	flushed, err := db.AsyncFlush()
	d.failStore(err)
	select {
	case <-flushed:
		return true
	case <-d.failed:
		return false
	}
}

// replayApart writes a long log out to tables, in a store that it then closes.
// Pebble's write buffers grow during a replay, and never shrink. This way the
// store that stays open starts with unused ones, however busy its last life was.
func (d *Disk) replayApart(options *pebble.Options) error {
	// Whatever is wrong with the logs, Open will say.
	logs, _ := wal.Scan(wal.Dir{FS: d.guard, Dirname: d.folder.store})
	var size uint64
	for _, log := range logs {
		n, _ := log.PhysicalSize()
		size += n
	}
	if size < longLog {
		return nil
	}
	options = options.Clone()
	options.DisableAutomaticCompactions = true // Close would wait for them
	db, err := openPebble(d.folder.store, options)
	if err != nil {
		return err
	}
	return db.Close()
}
