package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

const (
	defaultMemory = 64 << 20

	// storeFormat is the first that covers all of a table with checksums.
	// Raising it calls for a new disk format.
	storeFormat = pebble.FormatTableFormatV6

	// A store's memory is so many write buffers, which are the unit of the sizes of its files.
	buffersInMemory = 8
	// And it is so many of the memtable's windows. A start may have to replay two, which is why they grow no larger.
	windowsInMemory, maxWindow = 5, 512 << 20

	// compactionMemory is how much the store must have for each compaction that runs at once.
	// One holds about six copies of the largest row that it meets, outside the cache.
	compactionMemory = 48 << 20

	// stallDepth is how many flushes may lie on top of each other before writes wait for a compaction.
	stallDepth = 1000
)

// openStore sets d.db, or fails the disk.
func (d *Disk) openStore(s settings) {
	d.cache = pebble.NewCache(s.memory - s.memory/runsCachePart)
	defer d.cache.Unref() // an open store holds it too
	forWrites := d.memoryForWrites(s.memory)
	least := int64(1 << 20)
	if forWrites < s.memory { // the disk's reserve must hold them
		least = 128 << 10
	}
	d.buffer = uint64(max(least, min(forWrites/buffersInMemory, 256<<20)))
	window := max(least, min(forWrites/windowsInMemory, maxWindow))
	options, files := d.storeOptions(s.memory), readFiles(d.env.Files)
	options.FileCache = pebble.NewFileCache(min(1+files/32, options.Experimental.FileCacheShards), files) // Pebble's own has 64 at least
	defer options.FileCache.Unref()
	d.scratch = scratch{files: d.guard, dir: d.folder.scratch, options: options.MakeWriterOptions(0, storeFormat.MaxTableFormat())}

	segment := cmp.Or(s.segment, int64(d.buffer)/segmentsPerBuffer)

	// Pebble may panic on damaged files, or call Fatalf, which never returns.
	opened := make(chan struct{})
	go func() {
		defer close(opened)
		defer func() {
			if p := recover(); p != nil {
				d.Fail(fmt.Errorf("%w: the store cannot be opened: %v", ErrCorrupt, p))
			}
		}()
		d.failStore(d.startStore(options, d.runsConfig(s.memory, segment), segment, window))
	}()
	select {
	case <-opened:
	case <-d.wedged:
	}
}

// startStore opens the tree, replays the log into it, and makes a checkpoint. Compactions wait until then.
func (d *Disk) startStore(options *pebble.Options, sorted runs.Config, segmentBytes, window int64) error {
	db, compactions, err := openPebble(d.folder.store, options)
	if err != nil {
		return err
	}
	if off("P") {
		sorted.Mergers = 1
	}
	t, err := openTree(db, sorted, &d.scratch)
	if err != nil {
		return err
	}
	d.db, d.DB = db, newStore(t, wal.Folder{FS: d.guard, Dir: d.folder.store}, window)
	d.unflushed, d.unspilled = d.DB.recent, d.DB.entries
	d.checkpoints.store, d.checkpoints.compactions = d.DB, compactions
	d.guard.mergesLate = t.runs.Late
	_, writers := options.CompactionConcurrencyRange()
	retired := make(chan struct{}, 1)
	d.flusher = flusher{
		drain: drain{tree: t, scratch: &d.scratch, tableBytes: max(uint64(options.TargetFileSizes[0]), 4*smallTable), writers: writers},
		store: d.DB, log: &d.guard.log, failure: &d.failure, window: window, cache: cacheLoan{cache: d.cache, step: max(window/64, 1<<20)},
		stop: d.stop, wake: make(chan struct{}, 1), busy: make(chan struct{}, 1), ended: d.checkpoints.wake, retired: retired,
		large: make(chan struct{}, 1), giveWay: func() { d.awaitLull(compactions) }, waits: &d.waits.flush, current: &d.guard.flush,
	}
	d.flusher.freed.Store(new(make(chan struct{})))
	d.DB.flusher = &d.flusher
	if err := t.runs.Tidy(); err != nil {
		return err
	}
	d.watching.Go(d.flusher.run)
	detacher := detacher{store: d.DB, failure: &d.failure, tolerated: window / 8, freed: d.flusher.noteFreed}
	d.watching.Go(func() { detacher.run(retired, d.stop) })
	if levels, err := db.SSTables(); err != nil {
		return err
	} else if len(levels[0]) >= stallDepth/2 {
		compactions.start() // or a flush could wait for them for ever
	}
	if err := d.replayLog(); err != nil {
		return err
	}
	if err := d.checkName(); err != nil {
		return err
	}
	log, err := wal.Open(d.DB.segments, wal.Options{
		SegmentBytes: segmentBytes, Segments: maxSegments, Rolled: d.checkpoints.wake, Waiting: d.waits.log.begin,
	}, d.checkpoints.start.from.Segment)
	if err != nil {
		return err
	}
	d.DB.log = log
	d.guard.log.Store(log)
	if _, err := d.checkpoints.checkpoint(); err != nil {
		return err
	}
	d.awaitShallow(compactions)
	d.compactions = compactions
	d.guard.headroom.Store(&headroom{space: &d.space, compactions: compactions})
	compactions.start()
	return d.flushes.inherit(db)
}

// awaitShallow waits for compactions while level 0 is deep. Each start adds to that, and a node that
// stops again at once would never take from it. Pebble knows the depth only after its first flush.
func (d *Disk) awaitShallow(compactions *scheduler) {
	for d.Err() == nil && d.db.Metrics().Levels[0].Sublevels >= stallDepth/2 {
		compactions.start()
		select {
		case <-d.reshaped:
		case <-d.failed:
		}
	}
}

// replayLog brings the store up to date. A new store has no log, and draws the secret for one.
func (d *Disk) replayLog() error {
	s := d.DB
	r, err := newRecovery(s)
	switch {
	case err != nil:
		return err
	case r.start.from.Segment == 0:
		if err := d.folder.checkNeverEnrolled(); err != nil {
			return err // before a flush could overwrite a table that the manifest has forgotten
		}
		binary.BigEndian.PutUint64(s.segments.Secret[:], d.env.Rand.Uint64())
		binary.BigEndian.PutUint64(s.segments.Secret[8:], d.env.Rand.Uint64())
		d.checkpoints.start.secret = s.segments.Secret
		return nil
	}
	d.checkpoints.start = r.start
	if d.foundFull {
		r.passed = d.freeReplayed
	}
	if err := errors.Join(s.entries.load(s), wal.SyncFiles(s.segments, r.start.from)); err != nil {
		return err
	}
	if err := r.run(); err != nil {
		return err
	}
	return checkIngested(s)
}

// classify says which errors of the store mean corruption. Pebble labels only some
// damage as such, so everything counts but the system's own errors, which say
// nothing against the files unless one is missing.
func classify(err error) error {
	if _, refused := errors.AsType[refusal](err); refused {
		return err
	}
	if errno, ok := errors.AsType[syscall.Errno](err); err != nil && (!ok || errno == syscall.ENOENT) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (d *Disk) storeOptions(memory int64) *pebble.Options {
	compactions := max(1, min(runtime.GOMAXPROCS(0)/2, int(memory/compactionMemory), 4))
	buffer := int64(d.buffer)
	o := &pebble.Options{
		FS:                  withoutUsageErrors{d.guard},
		FormatMajorVersion:  storeFormat,
		MaxManifestFileSize: manifestBytes,
		Merger:              keepGreatest,
		DisableWAL:          true,
		Logger:              storeLogger{d},
		Cache:               d.cache,
		MemTableSize:        256 << 10, // only a purge writes there
		// New rows fall evenly among the old, so to add to a level is to rewrite all of
		// it. Each level, the first too, is therefore only a few times what arrives
		// at once. Reads can afford the deeper tree: the journal seldom has to ask it.
		L0CompactionThreshold: 2 * flushesGathered(memory), // Pebble halves it
		LBaseMaxBytes:         4 * buffer,
		// Slower reads are better than a stop of the writes, which would stop Raft.
		L0StopWritesThreshold:      stallDepth,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, compactions },
		EventListener: &pebble.EventListener{
			BackgroundError: d.failStore,
			TableIngested: func(info pebble.TableIngestInfo) {
				d.flushes.noteFlush(info)
				wake.Up(d.reshaped)
			},
			ManifestCreated: func(info pebble.ManifestCreateInfo) {
				if info.Err == nil {
					d.manifest.Store(uint64(info.FileNum))
				}
			},
			CompactionEnd: func(pebble.CompactionInfo) { wake.Up(d.reshaped) },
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
	// Pebble would rather queue ingested tables like a write buffer, but only its own log makes that durable.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.Experimental.SpanPolicyFunc = endAtPartitions
	// Most rows that are looked for are in no table, or in one. Lower levels inherit this.
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// But Pebble reads the bottom level's filters only if asked to. That makes a miss five times as fast while
	// they fit in the cache, and every read two to four times as slow once they do not (journal/189).
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	o.Levels[0].BlockSize = 4 << 10 // a cold head costs its whole block
	// A large row begins a block, however empty the last. Or to read its small neighbours would be to read it too.
	o.Levels[0].BlockSizeThreshold = 1
	o.TargetFileSizes[0] = buffer / 8
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	o.EnsureDefaults()
	return o
}

// withoutUsageErrors keeps a failed statfs from Pebble, which would report it like a failed compaction. It says
// nothing against the files. Told that there is no figure, Pebble goes on with its last.
type withoutUsageErrors struct{ vfs.FS }

func (w withoutUsageErrors) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := w.FS.GetDiskUsage(path)
	if err != nil {
		return usage, vfs.ErrUnsupported
	}
	return usage, nil
}

func (w withoutUsageErrors) Unwrap() vfs.FS { return w.FS }

// endAtPartitions says where a table that starts at a key must end: see [KindPartition]. Spilled entries
// are deleted in bulk too, and the [reclaimer] should not have to rewrite other rows to be rid of them.
func endAtPartitions(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	switch {
	case len(start) == 0 || start[0] < KindLog:
		end = []byte{KindLog}
	case start[0] == KindLog:
		end = []byte{KindLog + 1}
	case start[0] < KindPartition:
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
