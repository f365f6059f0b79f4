package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
	"github.com/keelhaul/keelhaul/test/smalldisk"
)

// withLongLog is the folder of a node that died with a log of many segments, none of it flushed. Each turn
// is there as an entry and as a row, and the last two entries are live.
func withLongLog(t *testing.T) (_ *vfs.MemFS, check func(*Disk)) {
	files := vfs.NewCrashableMem()
	d := mustOpen(t, files, WithSegments(128<<10))
	defer d.Close()
	enrol(t, d)
	values := make([][]byte, 40)
	for i := range values {
		values[i] = freshNoise(16 << 10)
		b := d.DB.NewBatch()
		b.SetEntry(1, uint64(i+2), values[i])
		b.DeleteEntries(1, 0, uint64(i+1))
		b.Set(rowOf(KindHead, i), values[i])
		must(t, errors.Join(d.Sync(b), b.Close()))
		synctest.Wait()
	}
	return powerCut(files), func(d *Disk) {
		t.Helper()
		entries := d.DB.Entries(1)
		for i, want := range values {
			var row []byte
			must(t, d.get(rowOf(KindHead, i), func(value []byte) error { row = bytes.Clone(value); return nil }))
			entry, _ := entries.Get(uint64(i + 2))
			if !bytes.Equal(row, want) || bytes.Equal(entry, want) != (i >= len(values)-2) {
				t.Fatalf("turn %d has a row of %d bytes, and an entry of %d", i, len(row), len(entry))
			}
		}
		entries.Close()
		must(t, d.Close())
	}
}

func withOnlyFree(files vfs.FS, bytes int64) smalldisk.FS {
	full := onSmallDisk(files)
	full.Resize(full.Used() + bytes)
	return full
}

func addHalfACopy(t *testing.T, files vfs.FS) (path string) {
	path = testStore + "000900" + runs.Suffix
	f, err := files.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(freshNoise(4 << 20))
	must(t, errors.Join(err, f.Close()))
	return path
}

func TestFullDiskStartsWithoutItsLitter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, check := withLongLog(t)
		addHalfACopy(t, files)
		check(mustOpen(t, withOnlyFree(files, 0)))
	})
}

func TestFullDiskThatIsDamagedKeepsEveryFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, _ := withLongLog(t)
		unlisted := addHalfACopy(t, files)
		must(t, files.Remove(testStore+"wal-000000000003.log"))
		if _, err := tryOpen(withOnlyFree(files, 0), "n1"); err == nil || !exists(files, unlisted) {
			t.Errorf("the start ended with %v, and the unlisted file is there: %v", err, exists(files, unlisted))
		}
	})
}

// The rows in the log need more than is free. The power may fail at any removal.
func TestFullDiskStartsByFreeingItsLogAsItGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, check := withLongLog(t)
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		tearing := rand.New(rand.NewPCG(1, 2))
		check(mustOpen(t, withOnlyFree(inject(lockedLinks{files, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind == errorfs.OpRemove {
				cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: tearing}))
			}
			return nil
		})), 256<<10), WithSegments(128<<10)))
		for _, cut := range cuts {
			check(mustOpen(t, cut))
		}
	})
}

// preallocating gives a file in memory the blocks that it asks for.
type (
	preallocating     struct{ vfs.FS }
	preallocatingFile struct{ vfs.File }
)

func (p preallocating) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := p.FS.OpenReadWrite(path, c, options...)
	return preallocatingFile{f}, err
}

func (f preallocatingFile) Preallocate(_, length int64) error {
	_, err := f.Write(make([]byte, length))
	return errors.Join(err, f.Sync())
}

func TestBallastIsThereBeforeTheFirstWrite(t *testing.T) {
	small := onSmallDisk(vfs.NewCrashableMem())
	d := mustOpen(t, preallocating{small})
	defer d.Close()
	if info, err := small.Stat(small.PathJoin(testDir, ballastName)); err != nil || info.Size() < 4<<20 {
		t.Errorf("an open disk has no ballast: %v", err)
	}
}

func TestDiskThatFillsToTheLastByteStartsOnItsBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, value := vfs.NewCrashableMem(), freshNoise(16<<10)
		for round := range 3 { // each time that it has had room again
			small := onSmallDisk(files)
			if round > 0 {
				small.Resize(small.Used())
			}
			d := openWatched(t, preallocating{small}, 8<<20)
			if small.Resize(tightDisk); round == 0 {
				enrol(t, d)
			}
			time.Sleep(time.Second)
			for i := range 4 * round {
				var row []byte
				if must(t, d.get(rowOf(KindHead, i), func(v []byte) error { row = bytes.Clone(v); return nil })); !bytes.Equal(row, value) {
					t.Errorf("row %d has %d bytes", i, len(row))
				}
			}
			for i := range 4 {
				must(t, put(d, string(rowOf(KindHead, 4*round+i)), value))
			}
			synctest.Wait()
			must(t, d.folder.syncDir(testDir)) // as a file system does within seconds
			files = powerCut(files)
		}
	})
}
