package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// state is a store's rows and entries, each as the number of the step that wrote it.
type state map[string]uint64

const modelShards = 3

func entryName(shard ident.Shard, index uint64) string {
	return fmt.Sprint("entry ", shard, " ", index)
}

// stamped is a value of that size that says which step wrote it.
func stamped(step uint64, size int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, step), make([]byte, size)...)
}

func stampedEntry(step, index uint64, size int) []byte {
	value := stamped(step, size+8)
	binary.BigEndian.PutUint64(value[8:], index)
	return value
}

func stateOf(t *testing.T, s *Store) state {
	found := state{}
	it, err := s.NewIter(Span{Start: []byte("row"), End: []byte("rox")})
	must(t, err)
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.Value()
		must(t, err)
		found[string(it.Key())] = binary.BigEndian.Uint64(value)
	}
	must(t, it.Close())
	for shard := range ident.Shard(modelShards) {
		r := s.Entries(shard)
		must(t, r.Scan(0, func(value []byte) bool {
			index := binary.BigEndian.Uint64(value[8:])
			if again, err := r.Get(index); err != nil || !bytes.Equal(again, value) {
				t.Fatalf("a scan and a look-up differ on entry %d: %v", index, err)
			}
			found[entryName(shard, index)] = binary.BigEndian.Uint64(value)
			return true
		}))
		r.Close()
	}
	return found
}

// workload does to a disk all that replication does, at random, and knows what it should then hold.
// Shard 0 truncates its log often, shard 1 seldom, and shard 2 hardly writes and never truncates.
type workload struct {
	t           *testing.T
	random      *rand.Rand
	history     []state // after each step
	first, next [modelShards]uint64
	synced      atomic.Uint64 // the last step that is known to be durable

	quotes bool           // applied rows are pieces of an entry, if the shard has one
	sizes  map[string]int // of the entries
}

// quoteEntry sets rows to pieces of one of the shard's last entries.
func (w *workload) quoteEntry(b *Batch, shard ident.Shard, now state) {
	index := w.next[shard] - 1 - w.random.Uint64N(min(w.next[shard]-w.first[shard], 2))
	entry := stampedEntry(now[entryName(shard, index)], index, w.sizes[entryName(shard, index)])
	b.Applies(shard, index, nil, entry)
	for range 3 {
		key, value := fmt.Sprint("row ", w.random.IntN(30)), entry[:8+w.random.IntN(min(len(entry)-8, 20_000))]
		b.Set([]byte(key), value)
		b.Quote(value)
		now[key] = binary.BigEndian.Uint64(value)
	}
}

func (w *workload) step(d *Disk) {
	step, now := uint64(len(w.history)), maps.Clone(w.history[len(w.history)-1])
	b := d.DB.NewBatch()
	defer b.Close()
	drop := func(shard ident.Shard, lo, hi uint64) {
		for i := lo; i < min(hi, w.next[shard]); i++ {
			delete(now, entryName(shard, i))
		}
	}
	shard := ident.Shard(w.random.IntN(21) / 10)
	switch dice := w.random.IntN(100); {
	case dice < 45: // new entries, at times in place of others
		index := w.next[shard]
		if dice < 8 {
			index -= w.random.Uint64N(index - w.first[shard] + 1)
			drop(shard, index+1, math.MaxUint64)
			b.DeleteEntries(shard, index+1, w.next[shard])
		}
		size := w.random.IntN(40_000)
		if w.random.IntN(80) == 0 {
			size = largeEntry
		}
		b.SetEntry(shard, index, stampedEntry(step, index, size))
		now[entryName(shard, index)], w.next[shard], w.sizes[entryName(shard, index)] = step, index+1, size
	case dice < 55 && shard == 0, dice == 45 && shard == 1: // a truncation
		w.first[shard] += w.random.Uint64N(w.next[shard] - w.first[shard] + 1)
		drop(shard, 0, w.first[shard])
		b.DeleteEntries(shard, 0, w.first[shard])
	case dice == 99 && shard < 2: // a snapshot, in place of all rows and one log
		maps.DeleteFunc(now, func(key string, _ uint64) bool { return strings.HasPrefix(key, "row") })
		drop(shard, 0, math.MaxUint64)
		now["row 0"], w.first[shard] = step, w.next[shard]
		w.history = append(w.history, now)
		rows, log := d.NewTable(), d.NewTable()
		must(w.t, errors.Join(
			rows.Set([]byte("row 0"), stamped(step, 0)), rows.DeleteSpan(Span{Start: []byte("row"), End: []byte("rox")}), rows.Close(),
			log.DeleteSpan(EntrySpan(shard)), log.Close(), d.Ingest([]*Table{rows, log})))
		w.synced.Store(step)
		return
	case w.quotes && w.first[shard] < w.next[shard]:
		w.quoteEntry(b, shard, now)
	default: // applied rows
		for range 3 {
			key := fmt.Sprint("row ", w.random.IntN(30))
			b.Set([]byte(key), stamped(step, w.random.IntN(20_000)))
			now[key] = step
		}
		key := fmt.Sprint("row ", w.random.IntN(30))
		b.Delete([]byte(key))
		delete(now, key)
	}
	w.history = append(w.history, now)
	if w.random.IntN(3) > 0 {
		must(w.t, b.Commit())
		return
	}
	must(w.t, d.Sync(b))
	w.synced.Store(step)
}

// holds fails unless the store is as it was after some step, no earlier than that one.
func (w *workload) holds(s *Store, what string, synced uint64) {
	w.t.Helper()
	found := stateOf(w.t, s)
	for _, want := range w.history[synced:] {
		if maps.Equal(found, want) {
			return
		}
	}
	w.t.Fatalf("%s: step %d was synced, and left\n%v\nbut the store holds\n%v", what, synced, w.history[synced], found)
}

// The power is cut before every change to any file: of the log, its recycling, a flush, a
// compaction, an ingestion, and a start after a kill. It keeps none, some or all of what was not fsynced.
func TestPowerCutAtEveryStepLeavesTheStoreAsItOnceWas(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { cutAtEveryStep(t, seed, false) })
		})
	}
}

func TestPowerCutAtEveryStepOfALogWithQuotes(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { cutAtEveryStep(t, seed, true) })
		})
	}
}

// lockedLinks keeps a link and a CrashClone apart. MemFS.Link takes its read lock twice, and so would hang.
type lockedLinks struct {
	vfs.FS
	mu *sync.Mutex
}

func (l lockedLinks) Link(old, path string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.FS.Link(old, path)
}

func cutAtEveryStep(t *testing.T, seed uint64, quotes bool) {
	type cut struct {
		files  *vfs.MemFS
		before errorfs.Op
		synced uint64
	}
	var (
		w             = &workload{t: t, random: rand.New(rand.NewPCG(seed, 1)), history: []state{{}}, quotes: quotes, sizes: map[string]int{}}
		files, random = vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 2))
		mu            sync.Mutex
		cuts          []cut
		checked       int
		recycled      int
		flushes       int64 // but for those of the starts
	)
	watched := inject(lockedLinks{files, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, ".log") {
			recycled++
		}
		// A table counts for nothing until it is synced, so its many writes are one step.
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && (op.Kind != errorfs.OpFileWrite || !strings.HasSuffix(op.Path, ".sst")) {
			synced := w.synced.Load()
			cuts = append(cuts, cut{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), op, synced})
		}
		return nil
	}))
	d := mustOpen(t, watched)
	enrol(t, d)
	flushes -= int64(d.db.Metrics().Ingest.Count)
	for step := 1; step <= 250; step++ {
		if quotes {
			useQuotes(d)
		}
		w.step(d)
		if step%100 == 50 {
			d.flusher.begin() // so few rows never fill a window
		}
		if step%100 == 0 {
			flushes += int64(d.db.Metrics().Ingest.Count)
			must(t, d.Close())
			d = mustOpen(t, watched)
			flushes -= int64(d.db.Metrics().Ingest.Count)
		}
		synctest.Wait()
		w.holds(d.DB, "running", uint64(step))
		mu.Lock()
		taken := cuts
		cuts = nil
		mu.Unlock()
		for _, c := range taken {
			what := fmt.Sprint("a cut before operation ", c.before.Kind, " on ", c.before.Path)
			if checked++; checked%8 == 0 && c.synced > 0 {
				remains, err := openRemains(c.files, testStore)
				must(t, err)
				must(t, remains.Cut)
				w.holds(remains.Rows(), "the remains of "+what, c.synced)
				remains.Close()
			}
			crashed, err := tryOpen(c.files, "n1")
			if err != nil {
				t.Fatalf("%s: %v", what, err)
			}
			w.holds(crashed.DB, what, c.synced)
			must(t, crashed.Close())
		}
	}
	flushes += int64(d.db.Metrics().Ingest.Count)
	must(t, d.Close())
	if t.Logf("%d cuts, %d segments recycled", checked, recycled); recycled == 0 || flushes < 2 {
		t.Error("the log never came round")
	}
}

// A frame that a killed process wrote and did not fsync can still be read. The next start
// must not save rows from it that a power cut could then take from the log.
func TestPowerCutDuringAStartAfterAKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var killed atomic.Bool
		files := vfs.NewCrashableMem()
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if killed.Load() && op.Kind == errorfs.OpFileSyncData {
				return errorfs.ErrInjected
			}
			return nil
		})))
		enrol(t, d)
		killed.Store(true)
		for i := range 30 { // more than a write buffer, but for the flush that the kill prevents
			b := d.DB.NewBatch()
			b.Set(fmt.Appendf(nil, "row %d", i), noise(100<<10))
			d.DB.log.Append(countSize+b.Len(), b.encode)
			must(t, b.Close())
		}
		_ = d.DB.log.SyncAll()
		_ = d.Close()

		var mu sync.Mutex
		var cuts []*vfs.MemFS
		must(t, mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				mu.Lock()
				defer mu.Unlock()
				cuts = append(cuts, powerCut(files))
			}
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Second) // for the flushes that the replay has begun
			}
			return nil
		}))).Close())
		for _, cut := range cuts {
			must(t, mustOpen(t, cut).Close())
		}
	})
}

// A leader applies entries before its own fsync of them.
func TestFlushHoldsOnlyWhatTheLogHasSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		b := d.DB.NewBatch()
		b.SetEntry(1, 1, []byte("entry"))
		must(t, errors.Join(b.Commit(), b.Close()))
		commit(t, d, "applied", nil)
		must(t, d.flusher.flush())

		crashed := mustOpen(t, powerCut(files))
		defer crashed.Close()
		r := crashed.DB.Entries(1)
		defer r.Close()
		if _, err := r.Get(1); err != nil || !has(crashed, "applied") {
			t.Errorf("has the rows: %v; and their entry: %v", has(crashed, "applied"), err)
		}
	})
}

// To the log alone that looks like a torn write. But replay would stop short of what the tables hold.
func TestDamageToALastWriteThatWasFlushedIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		must(t, put(d, "row", stamped(1, 0)))
		b := d.DB.NewBatch()
		b.Set([]byte("row"), stamped(2, 0))
		b.Set([]byte("row too"), stamped(2, 0))
		must(t, errors.Join(d.Sync(b), b.Close(), d.flusher.flush()))

		image := powerCut(files)
		flip(t, image, newestLog(t, image), 0.99)
		remains, err := openRemains(image, testStore)
		must(t, err)
		defer remains.Close()
		if got := stateOf(t, remains.Rows()); remains.Cut == nil || !maps.Equal(got, state{"row": 2, "row too": 2}) {
			t.Errorf("the remains hold %v; cut: %v", got, remains.Cut)
		}
		_, err = tryOpen(image, "n1")
		wantError(t, err, ErrCorrupt.Error())
	})
}

func TestIngestionThatTheManifestHasLostIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		table := d.NewTable()
		must(t, errors.Join(table.Set([]byte("snapshot"), nil), table.Close(), d.Ingest([]*Table{table}), put(d, "applied on it", nil)))

		image := powerCut(files)
		for name := range contents(t, image, testStore, "") {
			if strings.HasPrefix(name, "MANIFEST") {
				flip(t, image, testStore+name, 0.99)
			}
		}
		_, err := tryOpen(image, "n1")
		wantError(t, err, "lost the tables of a snapshot")
	})
}

// One group is idle, and another writes entries but no rows, so that no write buffer ever fills.
func TestNoGroupKeepsTheLogFromBeingRecycled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		const entries, size = 500, 50_000
		for index := range uint64(entries) {
			b := d.DB.NewBatch()
			if index == 0 {
				b.SetEntry(0, 7, stampedEntry(1, 7, size))
			}
			b.SetEntry(1, index, stampedEntry(2, index, size))
			b.DeleteEntries(1, 0, index)
			must(t, errors.Join(d.Sync(b), b.Close()))
			synctest.Wait()
			if n := len(contents(t, files, testStore, ".log")); n > longSegments+3 {
				t.Fatalf("the log has %d segments", n)
			}
		}
		if flushed := d.DB.Stats().Flushed; flushed > size {
			t.Errorf("%d bytes went through the tree", flushed)
		}
		crashed := mustOpen(t, powerCut(files))
		defer crashed.Close()
		if got := stateOf(t, crashed.DB); !maps.Equal(got, state{entryName(0, 7): 1, entryName(1, entries-1): 2}) {
			t.Errorf("the store holds %v", got)
		}
	})
}

func TestDamagedEntryIsNeverRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		defer d.Close()
		b := d.DB.NewBatch()
		b.SetEntry(1, 1, noise(5000))
		must(t, errors.Join(d.Sync(b), b.Close()))
		flip(t, files, newestLog(t, files), 0.5)
		r := d.DB.Entries(1)
		defer r.Close()
		if _, err := r.Get(1); !errors.Is(err, ErrCorrupt) {
			t.Errorf("it says %v", err)
		}
	})
}

// A spill reads its entries before it takes the lock. A new leader's may replace them meanwhile.
func TestSpillDoesNotBringBackAnEntryThatWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Second)
			}
			return nil
		})))
		defer d.Close()
		write := func(step uint64) {
			b := d.DB.NewBatch()
			b.SetEntry(1, 1, stampedEntry(step, 1, 0))
			must(t, errors.Join(d.Sync(b), b.Close()))
		}
		write(1)
		var spilling sync.WaitGroup
		spilling.Go(func() { checkpoint(t, d) })
		synctest.Wait()
		write(2)
		spilling.Wait()
		if got := stateOf(t, d.DB); got[entryName(1, 1)] != 2 {
			t.Errorf("the store holds %v", got)
		}
	})
}

// A commit may be held up between the log and the tree for any length of time.
func TestCheckpointWaitsForACommitThatIsOnlyInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		b, underWay := d.DB.NewBatch(), d.DB.commits.begin()
		b.Set([]byte("row"), nil)
		at := d.DB.log.Append(countSize+b.Len(), b.encode)
		var checkpointing sync.WaitGroup
		checkpointing.Go(func() { checkpoint(t, d) })
		time.Sleep(time.Second)
		d.DB.apply(b, at)
		must(t, b.Close())
		underWay.Done()
		checkpointing.Wait()

		crashed := mustOpen(t, powerCut(files))
		defer crashed.Close()
		if !has(crashed, "row") {
			t.Error("a row that was logged and fsynced is lost")
		}
	})
}
