package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// These tests play a user who knows Pebble's log, every file's number and every
// offset, and who can put any bytes in a row.

const (
	logBlock, sector = 32 << 10, 512
)

var crc32c = crc32.MakeTable(crc32.Castagnoli)

// chunk adds a checksum and a length to the rest of a header and a payload.
func chunk(header, payload []byte) []byte {
	body := append(bytes.Clone(header), payload...)
	sum := crc32.Checksum(body, crc32c)
	start := binary.LittleEndian.AppendUint32(nil, (sum>>15|sum<<17)+0xa282ead8)
	return append(binary.LittleEndian.AppendUint16(start, uint16(len(payload))), body...)
}

// syncedChunks are empty chunks of each early log, which say that it was synced far ahead.
func syncedChunks() (chunks []byte) {
	for log := range uint32(200) {
		header := binary.LittleEndian.AppendUint32([]byte{9}, log)
		chunks = append(chunks, chunk(binary.LittleEndian.AppendUint64(header, 1<<40), nil)...)
	}
	return chunks
}

// forgedWrite is a chunk of the oldest kind, which fits any log, with a batch that sets a row.
func forgedWrite(t *testing.T, key string) []byte {
	var b pebble.Batch
	must(t, b.Set([]byte(key), nil, nil))
	binary.LittleEndian.PutUint64(b.Repr(), 1<<30) // its sequence number
	return chunk([]byte{1}, b.Repr())
}

// recycleLogs leaves the store writing to a log whose file is full of old rows with that value.
func recycleLogs(t *testing.T, d *Disk, value []byte) {
	for range 4 {
		must(t, put(d, "old", bytes.Repeat(value, 4*logBlock/len(value))))
		must(t, d.db.Flush())
		synctest.Wait()
	}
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
		recycleLogs(t, d, syncedChunks())
		must(t, put(d, "last", nil))
		must(t, d.Close())
		d = mustOpen(t, files)
		defer d.Close()
		if !has(d, "last") {
			t.Fatal("the last write is lost")
		}
	})
}

// After a crash, Pebble reads on where the last write ended. That is made to be each
// byte of the forgery in turn.
func TestOldRowsInARecycledLogAreNotReplayed(t *testing.T) {
	forgery := forgedWrite(t, "forged")
	for size := range len(forgery) {
		synctest.Test(t, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			d := mustOpen(t, files)
			defer d.Close()
			enrol(t, d)
			recycleLogs(t, d, forgery)
			must(t, put(d, "last", make([]byte, 200+size)))
			crashed := mustOpen(t, powerCut(files))
			defer crashed.Close()
			if !has(crashed, "last") || has(crashed, "forged") {
				t.Fatalf("has the last write: %v; has a row that nobody wrote: %v", has(crashed, "last"), has(crashed, "forged"))
			}
		})
	}
}

// tear writes a row, and returns the disk as it would be had the power failed during the
// sync, and that sector of the write, counted from its first, not been written.
func tear(t *testing.T, d *Disk, files *vfs.MemFS, value []byte, lost int) *vfs.MemFS {
	log := newestLog(t, files)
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
	// Markers as the store writes them, but for the secret.
	guessed, markers := syncMarkers{tag: make([]byte, tagSize)}, []byte(nil)
	for range 100 {
		marker, serial := guessed.next()
		guessed.synced(serial)
		markers = append(markers, marker...)
	}
	for name, value := range map[string][]byte{"chunks": syncedChunks(), "markers": markers} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files := vfs.NewCrashableMem()
				d := mustOpen(t, files)
				defer d.Close()
				enrol(t, d)
				crashed := mustOpen(t, tear(t, d, files, bytes.Repeat(value, 20), 0))
				defer crashed.Close()
				if crashed.Node() != d.Node() || has(crashed, "torn") {
					t.Fatal("it is not as it was before the torn write")
				}
			})
		})
	}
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

// Pebble forgives a torn end only in the newest log, and begins a new one at every start.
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

func TestLostLogKeyIsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, d.Close())
		names, err := files.List(testStore)
		must(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, logKeyPrefix) {
				must(t, files.Remove(testStore+name))
			}
		}
		_, err = tryOpen(files, "n1")
		wantError(t, err, ErrCorrupt.Error())
	})
}

func TestStoreFromBeforeLogsHadKeysIsOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		db, err := openPebble(testStore, &pebble.Options{FS: files, Merger: tallyMerger, FormatMajorVersion: storeFormat})
		must(t, err)
		must(t, db.Set([]byte("0"), nil, pebble.Sync))
		must(t, db.Close())
		for i := range 3 {
			d := mustOpen(t, files)
			if !has(d, fmt.Sprint(i)) {
				t.Fatalf("start %d lost the write before it", i)
			}
			must(t, put(d, fmt.Sprint(i+1), nil))
			must(t, d.Close())
		}
	})
}
