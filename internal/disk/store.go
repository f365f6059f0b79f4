package disk

import (
	"errors"
	"fmt"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/keelhaul/keelhaul/internal/wake"
)

const (
	defaultMemory = 64 << 20

	// storeFormat is the first that covers all of a table with checksums. Its
	// log records how far it was synced, which tells damage from a torn tail.
	// Raising it calls for a new disk format.
	storeFormat = pebble.FormatTableFormatV6

	// memTables is how many write buffers may fill before writes wait for a flush.
	memTables = 4

	// compactionMemory is how much the store must have for each compaction that runs at once.
	// One holds about six copies of the largest row that it meets, outside the cache.
	compactionMemory = 48 << 20
)

// openStore sets d.db, or fails the disk.
func (d *Disk) openStore(s settings) {
	d.cache = pebble.NewCache(s.memory)
	defer d.cache.Unref() // an open store holds it too
	options := d.storeOptions(s.memory)
	d.tables = options.MakeWriterOptions(0, storeFormat.MaxTableFormat())

	// A new store begins in Pebble's oldest format, and so does its first log, which
	// then does not say how far it was synced.
	raised := false
	options.EventListener.FormatUpgrade = func(pebble.FormatMajorVersion) { raised = true }

	// Pebble may panic on damaged files, or call Fatalf, which never returns.
	opened := make(chan *pebble.DB, 1)
	go func() {
		defer close(opened)
		defer func() {
			if p := recover(); p != nil {
				d.Fail(fmt.Errorf("%w: the store cannot be opened: %v", ErrCorrupt, p))
			}
		}()
		if d.failStore(d.replayApart(options)); d.Err() != nil {
			return
		}
		db, err := openPebble(d.folder.store, options)
		if err == nil && raised {
			err = db.Flush() // for a new log
		}
		if d.failStore(err); s.collect != nil && options.MemTableSize > smallBuffer {
			d.growBuffers(db, options.MemTableSize, s.collect)
		}
		opened <- db
	}()
	select {
	case d.db = <-opened:
		d.DB = newStore(d.db)
	case <-d.wedged:
	}
}

// failStore fails the disk for an error that Pebble met by itself. Pebble labels
// only some damage as corruption, so everything counts as such but the system's
// own errors, which say nothing against the files unless one is missing.
func (d *Disk) failStore(err error) {
	if errno, ok := errors.AsType[syscall.Errno](err); err != nil && (!ok || errno == syscall.ENOENT) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	d.Fail(err)
}

func (d *Disk) storeOptions(memory int64) *pebble.Options {
	compactions := max(1, min(runtime.GOMAXPROCS(0)/2, int(memory/compactionMemory), 4))
	memTable := max(1<<20, min(memory/(2*memTables), 256<<20))
	o := &pebble.Options{
		FS:                 d.guard,
		FormatMajorVersion: storeFormat,
		MaxOpenFiles:       d.env.Files.Store(),
		Merger:             tallyMerger,
		Logger:             storeLogger{d},
		// Write buffers are charged to the cache, and start small. Large ones let
		// most Raft entries be truncated before they ever reach a table.
		Cache:                       d.cache,
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: memTables,
		// New rows fall evenly among the old, so to add to a level is to rewrite all of
		// it. Each level, the first too, is therefore only a few times what arrives
		// at once. Reads can afford the deeper tree: the journal seldom has to ask it.
		L0CompactionThreshold: 2 * flushesGathered(memory), // Pebble halves it
		LBaseMaxBytes:         4 * memTable,
		// Slower reads are better than a stop of the writes, which would stop Raft.
		L0StopWritesThreshold:      1000,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, compactions },
		EventListener: &pebble.EventListener{
			BackgroundError: d.failStore,
			FlushEnd:        func(pebble.FlushInfo) { wake.Up(d.reshaped) },
			CompactionEnd:   func(pebble.CompactionInfo) { wake.Up(d.reshaped) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.Fail(fmt.Errorf("%w: %s: %w", ErrCorrupt, d.env.FS.PathBase(info.Path), info.Details))
			},
			LowDiskSpace: func(info pebble.LowDiskSpaceInfo) {
				d.env.Log.Warn("the disk is filling up; this node will stop when it is full",
					"free_mib", info.AvailBytes>>20, "total_mib", info.TotalBytes>>20)
			},
		},
	}
	o.Experimental.LevelMultiplier = 3
	o.Experimental.SpanPolicyFunc = endAtPartitions
	// Most rows that are looked for are in no table, or in one. Lower levels inherit this.
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Levels[0].BlockSize = 8 << 10
	// A large row begins a block, however empty the last. Or to read its small neighbours would be to read it too.
	o.Levels[0].BlockSizeThreshold = 1
	o.TargetFileSizes[0] = memTable / 8
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	o.EnsureDefaults()
	return o
}

// endAtPartitions says where a table that starts at a key must end: see [KindPartition].
func endAtPartitions(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	switch {
	case len(start) == 0 || start[0] < KindPartition:
		end = []byte{KindPartition}
	case start[0] < kindsEnd:
		end = []byte{start[0] + 1}
	}
	return pebble.SpanPolicy{}, end, nil
}

// storeLogger passes on what Pebble has to say.
type storeLogger struct{ d *Disk }

func (l storeLogger) Infof(format string, args ...any) {
	l.d.env.Log.Debug("store: " + fmt.Sprintf(format, args...))
}

func (l storeLogger) Errorf(format string, args ...any) {
	if l.d.Err() == nil {
		l.d.env.Log.Warn("store: " + fmt.Sprintf(format, args...))
	}
}

// Fatalf means that one of Pebble's invariants is broken, since the guard keeps
// write errors from it. Pebble would carry on with the broken state if it returned.
func (l storeLogger) Fatalf(format string, args ...any) {
	l.d.Fail(fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...)))
	l.d.wedge()
	select {}
}
