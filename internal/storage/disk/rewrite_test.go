package disk

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

const rewrittenRows = 400

// deleteEveryOther writes rows, and deletes the even ones in another flush. The first has the needle.
func deleteEveryOther(t *testing.T, d *Disk) {
	enrol(t, d)
	writeOut(t, d, func(b *Batch) {
		for i := range rewrittenRows {
			b.Set(rowOf(kindInPebble, i), freshNoise(1<<10))
		}
		b.Set(rowOf(kindInPebble, 0), needle[:])
	})
	writeOut(t, d, func(b *Batch) {
		for i := 0; i < rewrittenRows; i += 2 {
			b.Delete(rowOf(kindInPebble, i))
		}
	})
}

func wantOddRows(t *testing.T, r getter) {
	t.Helper()
	for i := range rewrittenRows {
		found := false
		if must(t, get(r, rowOf(kindInPebble, i), func([]byte) error { found = true; return nil })); found != (i%2 == 1) {
			t.Fatalf("row %d is there: %v", i, found)
		}
	}
}

func TestRewriteKeepsTheRowsOfSnapshotsAndThroughPowerCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, tearing := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		d := mustOpen(t, inject(lockedLinks{files, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if cuts != nil && (op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpFileSync) {
				cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: tearing}))
			}
			return nil
		})))
		deleteEveryOther(t, d)
		checkpoint(t, d)
		mu.Lock()
		cuts = append(cuts, files)
		mu.Unlock()
		for rest := memtable.KindSpan(kindInPebble); rest.Start != nil; {
			backup := d.DB.NewSnapshot()
			_, err := d.DB.tree.rewriteSome(rest, 32<<10)
			must(t, err)
			wantOddRows(t, backup)
			backup.Close()
			rest.Start, err = d.DB.tree.rewriteSome(rest, 32<<10)
			must(t, err)
			wantOddRows(t, d.DB)
		}
		must(t, d.Close())
		for _, cut := range cuts {
			d := mustOpen(t, cut)
			wantOddRows(t, d.DB)
			must(t, d.DB.tree.verify(t.Context(), cut, testStore))
			must(t, d.Close())
		}
	})
}

func TestPurgeReachesRowsThatARewriteHasCutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		defer d.Close()
		deleteEveryOther(t, d)
		_, err := d.DB.tree.rewriteSome(memtable.KindSpan(kindInPebble), 32<<10)
		must(t, err)
		writeOut(t, d, func(b *Batch) { b.Purge(slicesOf(kindInPebble, 0, 1)) })
		if time.Sleep(2 * firstPurge); inAnyFile(t, files, testDir) {
			t.Error("the old value is still there")
		}
		wantOddRows(t, d.DB)
	})
}

// Pebble takes the old rows away a moment before it shows the new ones. It takes real threads to come in between.
func TestReadersMissNoRowDuringARewrite(t *testing.T) {
	d := mustOpen(t, vfs.NewMem())
	defer d.Close()
	key, all := rowOf(kindInPebble, 1), memtable.KindSpan(kindInPebble)
	writeOut(t, d, func(b *Batch) { b.Set(key, nil) })
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for name, finds := range map[string]func() bool{
		"a lookup": func() bool { return has(d, string(key)) },
		"an iterator": func() bool {
			it, err := d.DB.NewIter(all)
			if err != nil {
				return false
			}
			defer it.Close()
			return it.First()
		},
		"a snapshot": func() (found bool) {
			view := d.DB.NewSnapshot()
			_ = get(view, key, func([]byte) error { found = true; return nil })
			view.Close()
			time.Sleep(100 * time.Microsecond)
			return found
		},
	} {
		readers.Go(func() {
			for ; !done.Load(); runtime.Gosched() {
				if !finds() {
					t.Errorf("%s has missed the row", name)
					return
				}
			}
		})
	}
	for range 500 {
		_, err := d.DB.tree.rewriteSome(all, 1<<20)
		must(t, err)
	}
}

// Pebble takes the deleted rows for small ones.
func TestFullDiskFreesAFewLargeRowsAmongManySmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large, smallForEach = 300, 200
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 8<<20)
		for i := range large * smallForEach {
			value := []byte{1}
			if i%smallForEach == 0 {
				value = freshNoise(64 << 10)
				time.Sleep(10 * time.Millisecond)
			}
			must(t, put(d, string(rowOf(kindInPebble, i)), value))
		}
		writeOut(t, d, func(*Batch) {})
		must(t, d.maintenance.purger.compact(t.Context(), memtable.KindSpan(kindInPebble)))
		time.Sleep(time.Minute) // until the old tables are deleted
		files.Resize(files.Used() + 2<<20)
		writeOut(t, d, func(b *Batch) {
			for i := 0; i < large; i += 2 {
				b.Delete(rowOf(kindInPebble, i*smallForEach))
			}
		})
		awaitUsed(t, files, 15*time.Second, 16<<20)
	})
}

// freeLayeredRows writes rows in no order until so much is used, and then deletes a quarter with no more room than turns leave.
func freeLayeredRows(t *testing.T, used int64) { freePiledRows(t, used, math.MaxInt64) }

// freePiledRows also puts compactions off, as one that does not fit would, from when so much is used.
func freePiledRows(t *testing.T, used, putOffFrom int64) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 1<<30)
		order, rows := rand.New(rand.NewPCG(1, 2)).Perm(4000), 0
		for ; files.Used() < used; rows += 25 {
			if files.Used() >= putOffFrom {
				d.compactions.rest(abandonedRest)
			}
			writeOut(t, d, func(b *Batch) {
				for _, i := range order[rows : rows+25] {
					b.Set(rowOf(kindInPebble, i), freshNoise(32<<10))
				}
			})
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		for range 2 { // the first time, the log gives some back
			files.Resize(files.Used() + int64(buffersInFloor*d.buffer))
			time.Sleep(time.Second)
		}
		writeOut(t, d, func(b *Batch) {
			for _, i := range order[:rows/4] {
				b.Delete(rowOf(kindInPebble, i))
			}
		})
		awaitUsed(t, files, 15*time.Second, used*7/8)
	})
}

func TestBugRewriteRunsOutOfRoom(t *testing.T) {
	for _, ofReserve := range []int64{4 << 20, 6 << 20} {
		freeLayeredRows(t, tightDisk-tightReserve+ofReserve)
	}
}

func TestBugRowsPileUpWhileCompactionsArePutOff(t *testing.T) {
	freePiledRows(t, tightDisk-tightReserve+2<<20, tightDisk/2)
}
