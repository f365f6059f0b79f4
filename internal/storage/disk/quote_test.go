package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func useQuotes(d *Disk) {
	d.UseVersion(quotingVersion)
	synctest.Wait()
}

func mustOpenQuoting(t *testing.T, files vfs.FS, options ...Option) *Disk {
	t.Helper()
	d := mustOpen(t, files, options...)
	enrol(t, d)
	useQuotes(d)
	return d
}

// logEntry adds an entry to shard 1, and truncates those before it.
func logEntry(t *testing.T, d *Disk, index uint64, value []byte) {
	t.Helper()
	b := d.DB.NewBatch()
	b.SetEntry(1, index, value)
	b.DeleteEntries(1, 0, index)
	must(t, errors.Join(d.Sync(b), b.Close()))
}

// applyEntry commits a head that is all of an entry of shard 1, and such a row of each other kind.
func applyEntry(t *testing.T, d *Disk, index uint64, value []byte, others ...byte) {
	t.Helper()
	b := d.DB.NewBatch()
	b.Applies(1, index, nil, value)
	for _, kind := range append(others, KindHead) {
		b.Set(rowOf(kind, int(index)), value)
		b.Quote(value)
	}
	must(t, errors.Join(b.Commit(), b.Close()))
}

// wantApplied opens a folder, and looks for the rows that applyEntry gave, from index 1 on.
func wantApplied(t *testing.T, files vfs.FS, values ...[]byte) {
	t.Helper()
	d := mustOpen(t, files, WithSegments(128<<10))
	defer d.Close()
	for i, want := range values {
		var row []byte
		must(t, d.get(rowOf(KindHead, i+1), func(value []byte) error { row = bytes.Clone(value); return nil }))
		if !bytes.Equal(row, want) {
			t.Errorf("the row of entry %d is %.20x, and not %.20x", i+1, row, want)
		}
	}
}

func copiesInSegments(t *testing.T, files vfs.FS, value []byte) (copies int) {
	for _, segment := range contents(t, files, testStore, ".log") {
		copies += strings.Count(segment, string(value))
	}
	return copies
}

// An earlier program must refuse any folder that has a quote, and must open all others.
func TestQuotesBeginOnceTheFolderNamesTheirFormat(t *testing.T) {
	for name, c := range map[string]struct {
		version uint32
		naming  func() error // comes before the name is synced
		quotes  bool
	}{
		"version 13":              {quotingVersion - 1, func() error { return nil }, false},
		"version 14":              {quotingVersion, func() error { return nil }, true},
		"a name that is too slow": {quotingVersion, func() error { time.Sleep(time.Minute); return nil }, false},
		"no room for the name":    {quotingVersion, func() error { return syscall.ENOSPC }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, value := vfs.NewCrashableMem(), freshNoise(1000)
				d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, formatName(quotingFormat)) {
						return c.naming()
					}
					return nil
				})))
				defer d.Close()
				enrol(t, d)
				d.UseVersion(c.version)
				time.Sleep(time.Second)
				logEntry(t, d, 1, value)
				applyEntry(t, d, 1, value)
				must(t, d.DB.log.SyncAll())

				image := powerCut(files)
				named, copies := exists(image, testDir+"/"+formatName(quotingFormat)), copiesInSegments(t, image, value)
				if named != c.quotes || (copies == 1) != c.quotes {
					t.Errorf("the log has %d copies, and the folder names the format: %v", copies, named)
				}
				wantApplied(t, image, value)
			})
		})
	}
}

// What lies before the start of a replay is dead: it may be damaged, or recycled.
func TestNoQuoteReachesBackAcrossTheStartOfAReplay(t *testing.T) {
	for name, between := range map[string]func(t *testing.T, d *Disk, apply func()){
		"after a checkpoint": func(t *testing.T, d *Disk, apply func()) {
			checkpoint(t, d)
			apply()
		},
		"before its spill": func(t *testing.T, d *Disk, apply func()) {
			_, err := d.DB.log.Cut()
			must(t, err)
			apply()
		},
		"during a checkpoint": func(t *testing.T, d *Disk, apply func()) {
			commit(t, d, "unsynced", nil)
			var checkpointing sync.WaitGroup
			checkpointing.Go(func() { checkpoint(t, d) })
			synctest.Wait()
			apply()
			checkpointing.Wait()
		},
		"in the next segment": func(t *testing.T, d *Disk, apply func()) {
			for first := d.DB.log.Durable().Segment; d.DB.log.Durable().Segment == first; {
				must(t, put(d, "filler", noise(16<<10)))
			}
			apply()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, value := vfs.NewCrashableMem(), freshNoise(1000)
				d := mustOpenQuoting(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
						time.Sleep(time.Millisecond)
					}
					return nil
				})), WithSegments(128<<10))
				defer d.Close()
				logEntry(t, d, 1, value)
				between(t, d, func() { applyEntry(t, d, 1, value) })
				must(t, d.DB.log.SyncAll())
				if copies := copiesInSegments(t, files, value); copies != 2 {
					t.Errorf("the log has %d copies", copies)
				}
				wantApplied(t, powerCut(files), value)
			})
		})
	}
}

func TestRowsOfBytesThatTheLogLacksAreLoggedInFull(t *testing.T) {
	for name, logged := range map[string]struct {
		index uint64
		size  int
	}{"another entry": {1, 1000}, "a longer one": {1, 1001}, "a later one": {2, 1000}, "a large one": {1, largeEntry + 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, value := vfs.NewCrashableMem(), freshNoise(1000)
				d := mustOpenQuoting(t, files)
				defer d.Close()
				logEntry(t, d, logged.index, freshNoise(logged.size))
				applyEntry(t, d, 1, value)
				must(t, d.DB.log.SyncAll())
				wantApplied(t, powerCut(files), value)
			})
		})
	}
}

// The parts here are slices of the entry or copies, in the write or not, and in any order. The entry repeats itself.
func TestAnyHintLeavesTheRowsAsTheyWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		d := mustOpenQuoting(t, files)
		defer d.Close()
		want := map[string][]byte{}
		for index := range uint64(100) {
			entry := bytes.Repeat(noise(1+random.IntN(300)), 1+random.IntN(4))
			header := random.IntN(len(entry))
			data := entry[header:]
			part := func() []byte {
				from := random.IntN(len(entry))
				return entry[from : from+random.IntN(len(entry)-from+1)]
			}
			logEntry(t, d, index, entry)
			b := d.DB.NewBatch()
			b.Applies(1, index, entry[:header], data)
			for range 10 {
				parts := [][]byte{part(), part(), part(), bytes.Clone(part())}
				key, value := fmt.Sprint("row ", random.IntN(50), string(parts[0])), bytes.Join(parts[1:], nil)
				if want[key] = value; random.IntN(5) == 0 {
					want[key] = nil
					b.Delete([]byte(key))
				} else {
					b.Set([]byte(key), value)
				}
				parts[random.IntN(4)] = part()
				b.Quote(parts...)
			}
			must(t, errors.Join(b.Commit(), b.Close()))
		}
		must(t, d.DB.log.SyncAll())
		crashed := mustOpen(t, powerCut(files))
		defer crashed.Close()
		for key, value := range want {
			var row []byte
			must(t, crashed.get([]byte(key), func(v []byte) error { row = bytes.Clone(v); return nil }))
			if !bytes.Equal(row, value) {
				t.Fatalf("row %q is %x, and not %x", key, row, value)
			}
		}
	})
}

// secondThoughts spoils each read of so many bytes.
type (
	secondThoughts struct {
		vfs.FS
		size int
	}
	secondThoughtsFile struct {
		vfs.File
		size int
	}
)

func (s secondThoughts) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.Open(path, options...)
	return secondThoughtsFile{f, s.size}, err
}

func (f secondThoughtsFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if len(p) == f.size {
		p[0]++
	}
	return n, err
}

func TestEntryThatReadsDifferentlyTheSecondTimeGivesNoRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, value := vfs.NewCrashableMem(), freshNoise(1001)
		d := mustOpenQuoting(t, files)
		defer d.Close()
		logEntry(t, d, 1, value)
		applyEntry(t, d, 1, value)
		logEntry(t, d, 2, []byte("so that the first is not spilled"))
		again, err := tryOpen(secondThoughts{powerCut(files), len(value)}, "n1")
		if err == nil {
			defer again.Close()
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("the start ended with %v", err)
		}
	})
}

// The rows take twice as much room as their entries, and a segment must give back more than that.
func TestFullDiskStartsOnALogWithQuotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpenQuoting(t, files, WithSegments(128<<10))
		defer d.Close()
		before, values := d.DB.log.Written(), make([][]byte, 28)
		for i := range values {
			values[i] = freshNoise(16 << 10)
			logEntry(t, d, uint64(i+1), values[i])
			applyEntry(t, d, uint64(i+1), values[i], KindPartition)
			synctest.Wait()
		}
		must(t, d.DB.log.SyncAll())
		if counted := d.DB.log.Written() - before; counted < 3*28*16<<10 {
			t.Errorf("flushes and merges keep pace with only %d bytes", counted)
		}
		wantApplied(t, withOnlyFree(powerCut(files), 256<<10), values...)
	})
}
