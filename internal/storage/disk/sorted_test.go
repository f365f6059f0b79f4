package disk

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// turnKinds are those of a turn's rows: one in Pebble, and the others in runs.
var turnKinds = []byte{KindHead, KindReceipt, kindInPebble, KindPartition}

func slicesOf(kind, from, to byte) Span {
	return Span{Start: []byte{kind, from}, End: []byte{kind, to}}
}

// turnRows reads each row by a scan and by its key.
func turnRows(r Reader) (found state, err error) {
	it, err := r.NewIter(Span{Start: []byte{KindJournal}, End: []byte{kindsEnd}})
	if err != nil {
		return nil, err
	}
	found = state{}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = get(r, it.Key(), func(value []byte) error {
			found[string(it.Key())] = binary.BigEndian.Uint64(value)
			return nil
		})
	}
	return found, errors.Join(err, it.Close())
}

// withRowsBeneath is a closed store that has all its rows in Pebble, as an earlier release left them.
func withRowsBeneath(t *testing.T, value []byte) (*vfs.MemFS, state) {
	files, rows := vfs.NewCrashableMem(), state{}
	d := mustOpen(t, files)
	enrol(t, d)
	for _, kind := range turnKinds {
		for i := range byte(48) {
			key := []byte{kind, i % 8, i}
			rows[string(key)] = 0
			must(t, d.db.Set(key, slices.Concat(stamped(0, 0), value, noise(500)), pebble.NoSync))
		}
	}
	must(t, errors.Join(d.db.Flush(), d.Close()))
	return files, rows
}

// Adoption, flushes, merges, snapshots and purges must each leave a turn's rows all there, or all gone.
func TestNoPowerCutPartsTheRunsFromTheOtherRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, first := withRowsBeneath(t, nil)
		random, tearing := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(1, 2))
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		d := mustOpen(t, inject(lockedLinks{files, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose &&
				(strings.HasSuffix(op.Path, runs.Suffix) || strings.Contains(op.Path, "MANIFEST")) {
				cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * tearing.IntN(3), RNG: tearing}))
			}
			return nil
		})), WithSegments(16<<10))
		defer d.Close()

		for step, before := uint64(1), first; step <= 24; step++ {
			now, from := maps.Clone(before), byte(random.IntN(7))
			write := func(set func(key, value []byte), deleteSpan func(Span), to int) {
				for _, kind := range turnKinds {
					if span := slicesOf(kind, from, from+2); step%4 == 0 {
						deleteSpan(span)
						maps.DeleteFunc(now, func(key string, _ uint64) bool { return span.Contains([]byte(key)) })
					}
					for slice := from; int(slice) < to; slice++ {
						key := []byte{kind, slice, byte(random.IntN(64))}
						set(key, append(stamped(step, 0), noise(2000)...))
						now[string(key)] = step
					}
				}
			}
			if step%8 == 0 {
				table := d.NewTable()
				write(func(key, value []byte) { must(t, table.Set(key, value)) }, func(s Span) { must(t, table.DeleteSpan(s)) }, int(from)+2)
				must(t, errors.Join(table.Close(), d.Ingest([]*Table{table})))
			} else {
				writeOut(t, d, func(b *Batch) {
					write(b.Set, b.DeleteSpan, 8)
					b.Purge(slicesOf(KindReceipt, from, 8))
				})
			}
			if synctest.Wait(); step == 20 {
				time.Sleep(2 * firstPurge)
			}
			mu.Lock()
			taken := append(cuts, powerCut(files))
			cuts = nil
			mu.Unlock()
			for i, cut := range taken {
				crashed := mustOpen(t, cut, WithSegments(16<<10))
				found, err := turnRows(crashed.DB)
				must(t, errors.Join(err, crashed.Close()))
				if !maps.Equal(found, now) && (i == len(taken)-1 || !maps.Equal(found, before)) {
					t.Fatalf("cut %d of %d in step %d leaves\n%x\nwant\n%x", i+1, len(taken), step, found, now)
				}
			}
			before = now
		}
		if added, rewritten := d.DB.tree.runs.Written(); rewritten < added/2 {
			t.Errorf("of %d bytes, only %d were rewritten", added, rewritten)
		}
	})
}

// This is in real time, so that the readers race the adoption.
func TestRowsStayInSightWhileTheyAreAdopted(t *testing.T) {
	files, want := withRowsBeneath(t, noise(8000))
	d := mustOpen(t, files, WithSegments(4<<10))
	defer d.Close()
	for done := false; !done; {
		done = !d.DB.tree.beneath()
		snapshot := d.DB.NewSnapshot()
		for _, r := range []Reader{d.DB, snapshot} {
			if found, err := turnRows(r); err != nil || !maps.Equal(found, want) {
				t.Errorf("it shows %d rows of %d: %v", len(found), len(want), err)
				done = true
			}
		}
		snapshot.Close()
	}
	it, left, err := rowsBeneath(d.db)
	if must(t, errors.Join(err, it.Close())); left {
		t.Error("Pebble still has some")
	}
}

func TestRowsBeneathAreReadWhileThereIsNoRoomToAdoptThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, want := withRowsBeneath(t, nil)
		files := measuredFS{folder, new(atomic.Uint64)}
		d := mustOpen(t, files)
		defer d.Close()
		writeOut(t, d, func(b *Batch) { b.Delete([]byte{KindReceipt, 0, 0}) })
		delete(want, string([]byte{KindReceipt, 0, 0}))
		for _, free := range []uint64{1 << 20, 1 << 30} {
			files.free.Store(free)
			time.Sleep(2 * saveRunsAfter)
			if found, err := turnRows(d.DB); err != nil || !maps.Equal(found, want) || d.DB.tree.beneath() != (free < 1<<30) {
				t.Errorf("with %d bytes free it shows %d rows of %d, some beneath: %v; %v", free, len(found), len(want), d.DB.tree.beneath(), err)
			}
		}
	})
}

func TestPurgeReachesTheRunsAndTheRowsBeneath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, rows := withRowsBeneath(t, needle[:])
		d := mustOpen(t, files)
		defer d.Close()
		write := func(value []byte) {
			writeOut(t, d, func(b *Batch) {
				for key := range rows {
					b.Set([]byte(key), append(stamped(0, 0), value...))
				}
			})
		}
		write(needle[:])
		snapshot := d.DB.NewSnapshot()
		write(nil)
		writeOut(t, d, func(b *Batch) {
			for _, kind := range turnKinds {
				b.Purge(slicesOf(kind, 0, 8))
			}
		})
		if time.Sleep(2 * firstPurge); !inAnyFile(t, files, testDir) {
			t.Error("the rows of a snapshot are gone")
		}
		snapshot.Close()
		time.Sleep(time.Minute)
		if found, err := turnRows(d.DB); err != nil || !maps.Equal(found, rows) || inAnyFile(t, files, testDir) {
			t.Errorf("an old value is still there, or a row is lost: %v", err)
		}
	})
}

func TestDamagedRunCondemnsItsDiskAndTheRestIsSalvaged(t *testing.T) {
	for what, damage := range map[string]func(*testing.T, vfs.FS, string){
		"a bad block": func(t *testing.T, files vfs.FS, path string) { flip(t, files, path, 0.5) },
		"a lost file": func(t *testing.T, files vfs.FS, path string) { must(t, files.Remove(path)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			files, _ := withRowsBeneath(t, nil)
			d := mustOpen(t, files)
			synctest.Wait()
			must(t, d.Close())
			receipts := slices.Min(slices.Collect(maps.Keys(contents(t, files, testStore, runs.Suffix))))
			damage(t, files, testStore+receipts)

			remains, err := openRemains(files, testStore)
			must(t, err)
			tables, _ := remains.Tables()
			history := get(remains.Rows(), []byte{KindPartition, 0, 0}, func([]byte) error { return errors.New("found") })
			if _, err := turnRows(remains.Rows()); !IsDamage(err) || !IsDamage(remains.Verify()) || tables[receipts] == 0 {
				t.Errorf("with %s, the remains pass for sound: %v", what, err)
			}
			remains.Close()
			wantError(t, history, "found")

			if d, err = tryOpen(files, "n1"); err == nil {
				_, _ = turnRows(d.DB)
				err = errors.Join(d.Err(), d.Close())
			}
			if !errors.Is(err, ErrCorrupt) {
				t.Errorf("with %s, the disk says %v", what, err)
			}
		})
	}
}
