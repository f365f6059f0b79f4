package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// These tests play a user who knows the log's format, every segment's number and every
// offset, and who can put any bytes in a row. Only the secret is unknown.

const sector = 512

func segmentPath(number uint64) string { return fmt.Sprintf("%swal-%012d.log", testStore, number) }

// forgedFrames are what the store would write from that position on to set a row, were its secret
// all zeros. The position must be the start of a segment, or the end of a frame of filler.
func forgedFrames(t *testing.T, at wal.Position, key string, frames int) []byte {
	store, closer, err := NewMemoryStore()
	must(t, err)
	defer closer.Close()
	folder := wal.Folder{FS: vfs.NewMem(), Dir: testStore}
	must(t, folder.FS.MkdirAll(testStore, 0o700))
	store.log, err = wal.Open(folder, wal.Options{SegmentBytes: 1 << 20}, at.Segment-1)
	must(t, err)
	if at.Offset > 0 {
		const overhead = 32 + 2 // a header, and the size of a record of that many bytes
		must(t, store.log.Sync(store.log.Append(int(at.Offset)-overhead, func([]byte) {})))
	}
	if store.log.Durable() != at {
		t.Fatalf("the forgery begins at %v, not at %v", store.log.Durable(), at)
	}
	for range frames {
		b := store.NewBatch()
		b.Set([]byte(key), nil)
		must(t, errors.Join(b.Commit(), b.Close(), store.log.SyncAll()))
	}
	must(t, store.log.Close())
	return readFile(t, folder.FS, segmentPath(at.Segment))[at.Offset:store.log.Durable().Offset]
}

// recycleLogs leaves the store at the start of a segment whose file is full of old rows with
// the value for that segment, and returns the file's path.
func recycleLogs(t *testing.T, d *Disk, value func(segment uint64) []byte) string {
	last := d.DB.log.Durable().Segment + 6
	old := value(last)
	for i := 0; d.DB.log.Durable().Segment < last; i++ {
		must(t, put(d, "old", bytes.Repeat(old, max(1, 32<<10/len(old)))))
		if i%4 == 0 {
			must(t, d.flusher.flush())
		}
		synctest.Wait()
	}
	path := segmentPath(last)
	if !bytes.Contains(readFile(t, d.env.FS, path), old) {
		t.Fatal("the segment is not a recycled one")
	}
	return path
}

func readFile(t *testing.T, files vfs.FS, path string) []byte {
	f, err := files.Open(path)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return data
}

func overwrite(t *testing.T, files vfs.FS, path string, at int, data []byte) {
	f, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	_, err = f.WriteAt(data, int64(at))
	must(t, err)
}

func TestOldRowsInARecycledLogAreNoSignOfDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		recycleLogs(t, d, func(segment uint64) []byte { return forgedFrames(t, wal.Position{Segment: segment}, "forged", 10) })
		must(t, put(d, "last", nil))
		must(t, d.Close())
		d = mustOpen(t, files)
		defer d.Close()
		if !has(d, "last") {
			t.Fatal("the last write is lost")
		}
	})
}

// After a crash, replay reads on where the last write ended. A forgery for that very place is put there.
func TestOldRowsInARecycledLogAreNotReplayed(t *testing.T) {
	for size := range 16 {
		synctest.Test(t, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			d := mustOpen(t, files)
			defer d.Close()
			enrol(t, d)
			path := recycleLogs(t, d, func(uint64) []byte { return noise(100) })
			must(t, put(d, "last", make([]byte, 200+size)))
			end, image := d.DB.log.Durable(), powerCut(files)
			overwrite(t, image, path, int(end.Offset), forgedFrames(t, end, "forged", 1))
			crashed := mustOpen(t, image)
			defer crashed.Close()
			if !has(crashed, "last") || has(crashed, "forged") {
				t.Fatalf("has the last write: %v; has a row that nobody wrote: %v", has(crashed, "last"), has(crashed, "forged"))
			}
		})
	}
}

// A segment that has just been recycled begins with a frame that the store itself wrote.
func TestOldFramesInARecycledLogAreNotReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		recycleLogs(t, d, func(uint64) []byte { return noise(100) })
		crashed := mustOpen(t, powerCut(files))
		defer crashed.Close()
		if crashed.Syncs() != d.Syncs() {
			t.Fatalf("it went from sync %d to %d", d.Syncs(), crashed.Syncs())
		}
	})
}

// tear writes a row, and returns the disk as it would be had the power failed during the
// sync, and that sector of the write, counted from its first, not been written.
func tear(t *testing.T, d *Disk, files *vfs.MemFS, value []byte, lost int) *vfs.MemFS {
	log := segmentPath(d.DB.log.Durable().Segment)
	before := readFile(t, files, log)
	must(t, put(d, "torn", value))
	torn := powerCut(files)
	after := readFile(t, torn, log)
	before = append(before, make([]byte, len(after))...)
	start := 0
	for before[start] == after[start] {
		start++
	}
	at := (start/sector + lost) * sector
	overwrite(t, torn, log, at, before[at:at+sector])
	return torn
}

func TestRowInATornWriteIsNoSignOfDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		forgery := forgedFrames(t, wal.Position{Segment: d.DB.log.Durable().Segment}, "forged", 100)
		crashed := mustOpen(t, tear(t, d, files, forgery, 0))
		defer crashed.Close()
		if crashed.Node() != d.Node() || has(crashed, "torn") {
			t.Fatal("it is not as it was before the torn write")
		}
	})
}

// A CRC is linear, so a row can be made of sectors that have the same one as zeros.
func TestTornWriteCannotBeMadeToPassItsChecksum(t *testing.T) {
	polynomial := binary.LittleEndian.AppendUint64(nil, crc32.Castagnoli<<1|1)
	for shift := range len(polynomial) {
		synctest.Test(t, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			d := mustOpen(t, files)
			defer d.Close()
			enrol(t, d)
			value := bytes.Repeat(polynomial, sector)[shift:]
			crashed := mustOpen(t, tear(t, d, files, value, 2))
			defer crashed.Close()
			if has(crashed, "torn") {
				t.Fatal("a write was replayed with a sector of zeros in it")
			}
		})
	}
}

// A torn end is forgiven only in the newest segment, and every start begins a new one.
func TestLogWhoseFirstWriteIsTornIsNoDamageLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, d.Close())
		d = mustOpen(t, files)
		defer d.Close()
		torn := tear(t, d, files, noise(5000), 2)

		var cuts []*vfs.MemFS
		again := mustOpen(t, inject(torn, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				cuts = append(cuts, powerCut(torn))
			}
			return nil
		})))
		must(t, again.Close())
		for i, cut := range append(cuts, torn) {
			later, err := tryOpen(cut, "n1")
			if err != nil {
				t.Fatalf("after %d syncs of the next start: %v", i, err)
			}
			must(t, later.Close())
		}
	})
}

// The log's secret is in a table. Without that no frame is genuine, which must not pass for an empty log.
func TestLostSecretIsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, d.db.Delete(replayKey, pebble.NoSync))
		must(t, errors.Join(d.flusher.flush(), d.Close()))
		_, err := tryOpen(files, "n1")
		wantError(t, err, ErrCorrupt.Error())
	})
}
