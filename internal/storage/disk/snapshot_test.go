package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// The disk writes a window in well under the time in which the next one fills, but cannot write it twice.
func TestOpenSnapshotStallsNoWrite(t *testing.T) {
	longestWait := func(snapshot bool) (longest time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			d := mustOpen(t, inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
					time.Sleep(time.Millisecond)
				}
				return nil
			})))
			defer d.Close()
			for i := range 1200 {
				if snapshot && i == 450 { // the first flush has begun
					defer d.DB.NewSnapshot().Close()
				}
				b, began := d.DB.NewBatch(), time.Now()
				for range 32 {
					value := make([]byte, 1000)
					rand.Read(value)
					b.Set([]byte("row "+rand.Text()), value)
				}
				must(t, errors.Join(d.Sync(b), b.Close()))
				longest = max(longest, time.Since(began))
				time.Sleep(12 * time.Millisecond)
			}
		})
		return longest
	}
	if waited := longestWait(false); waited > 0 {
		t.Fatalf("the disk is too slow for this test: a write waited %v", waited)
	}
	if waited := longestWait(true); waited > 100*time.Millisecond {
		t.Errorf("a write waited %v because a snapshot was open", waited)
	}
}

// narrowDevice writes tables and runs at so many bytes a second, all together, in the order of their writes.
type narrowDevice struct {
	vfs.FS
	rate int
	busy chan struct{}
}

func (n narrowDevice) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := n.FS.Create(path, c)
	if err != nil || !holdsRows(path) {
		return file, err
	}
	return &pacedFile{file, func(bytes int) {
		n.busy <- struct{}{}
		time.Sleep(time.Duration(bytes) * time.Second / time.Duration(n.rate))
		<-n.busy
	}}, nil
}

func randomRow() []byte {
	value := make([]byte, 1000)
	rand.Read(value)
	return value
}

// shardOf8 is an eighth of a partition.
func shardOf8(i int) Span {
	return Span{Start: []byte{KindPartition, byte(8 * i)}, End: []byte{KindPartition, byte(8*i + 8)}}
}

// onNarrowDevice writes rows that take about 70% of a device, calls step before each write, and returns the longest wait.
func onNarrowDevice(t *testing.T, step func(d *Disk, i int)) (longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS, e.Metrics = narrowDevice{vfs.NewMem(), 4 << 20, make(chan struct{}, 1)}, prometheus.NewRegistry()
		d, err := Open(e, testDir, "n1", WithMemory(64<<20))
		must(t, err)
		for i := range 1800 {
			step(d, i)
			b, began := d.DB.NewBatch(), time.Now()
			for row := range 32 {
				b.Set(append(shardOf8(row%8).Start, rand.Text()...), randomRow())
			}
			must(t, errors.Join(d.Sync(b), b.Close()))
			longest = max(longest, time.Since(began))
			time.Sleep(12 * time.Millisecond)
		}
		step(d, -1)
		must(t, d.Close())
	})
	return longest
}

func TestBackupStallsNoWriteOnANarrowDevice(t *testing.T) {
	// A window fills in about 380 writes. In the last case the cuts fall into two.
	for _, from := range []int{300, 450, 700, 755} {
		t.Run(fmt.Sprint(from), func(t *testing.T) {
			var cuts []*Snapshot
			waited := onNarrowDevice(t, func(d *Disk, i int) {
				if shard := (i - from) / 4; i >= from && (i-from)%4 == 0 && shard < 8 {
					cuts = append(cuts, d.DB.NewSnapshot(shardOf8(shard)))
				} else if i < 0 {
					if sizes := d.DB.recent.Sizes(); sizes.Total-sizes.Unflushed > d.flusher.window/8 {
						t.Errorf("the cuts still hold the memtable: %+v", sizes)
					}
					for shard, cut := range cuts {
						if got, want := countRows(t, cut, shardOf8(shard)), 4*(from+4*shard); got != want {
							t.Errorf("cut %d has %d rows, want %d", shard, got, want)
						}
						cut.Close()
					}
				}
			})
			if waited > 0 {
				t.Errorf("a write waited %v", waited)
			}
		})
	}
}

func countRows(t *testing.T, r Reader, s Span) (rows int) {
	it, err := r.NewIter(s)
	must(t, err)
	for ok := it.First(); ok; ok = it.Next() {
		rows++
	}
	must(t, it.Close())
	return rows
}

func TestFlushGoesBeforeCopiesWhichStillAdvance(t *testing.T) {
	var done, ended chan struct{}
	var longestStep [4]time.Duration
	waited := onNarrowDevice(t, func(d *Disk, i int) {
		switch i {
		case 0:
			done, ended = make(chan struct{}), make(chan struct{})
			for copy := range longestStep {
				go func() {
					defer func() { ended <- struct{}{} }()
					longestStep[copy] = receiveUntil(t, d, done)
				}()
			}
		case -1:
			close(done)
			for range longestStep {
				<-ended
			}
		}
	})
	if waited > 0 {
		t.Errorf("a write waited %v", waited)
	}
	if longest := slices.Max(longestStep[:]); longest > 700*time.Millisecond {
		t.Errorf("a copy stood still for %v", longest)
	}
}

// receiveUntil writes a copy as fast as it can, and returns the longest time that a row took.
func receiveUntil(t *testing.T, d *Disk, done <-chan struct{}) (longest time.Duration) {
	table := d.NewTable()
	defer table.Discard()
	for row := 0; ; row++ {
		select {
		case <-done:
			return longest
		default:
		}
		began := time.Now()
		if err := table.Set(fmt.Appendf([]byte{KindPartition + 1}, "%09d", row), randomRow()); err != nil {
			t.Error(err)
			return longest
		}
		longest = max(longest, time.Since(began))
	}
}

func TestSnapshotRefusesReadsOutsideItsSpans(t *testing.T) {
	d := mustOpen(t, vfs.NewMem())
	defer d.Close()
	s := d.DB.NewSnapshot(shardOf8(1), shardOf8(2))
	defer s.Close()
	for _, outside := range []Span{shardOf8(0), {}, memtable.KindSpan(KindPartition), {Start: shardOf8(2).Start}} {
		_, err := s.NewIter(outside)
		wantError(t, err, "outside its spans")
	}
}

func TestStartRemovesTheFilesOfSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		for row := range 100 {
			must(t, put(d, fmt.Sprint("row ", row), noise(4000)))
		}
		defer d.DB.NewSnapshot().Close()
		checkpoint(t, d)
		synctest.Wait()
		runFiles := func(files vfs.FS) int {
			names, err := files.List(d.folder.store)
			must(t, err)
			return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".run") }))
		}
		killed := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: mathrand.New(mathrand.NewPCG(1, 1))})
		again := mustOpen(t, killed)
		defer again.Close()
		if runFiles(files) == 0 || runFiles(killed) > 0 || !has(again, "row 7") {
			t.Errorf("the snapshot had %d files, and the start left %d", runFiles(files), runFiles(killed))
		}
	})
}

func TestSnapshotFromWithinAFlushKeepsBothItsWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		write := func(name string) {
			for row := range 50 {
				commit(t, d, fmt.Sprint(name, row), noise(4000))
			}
		}
		write("older ")
		var s *Snapshot
		d.flusher.alone(func() error {
			window := d.DB.recent.Freeze(func(*memtable.Batch) {})
			defer d.flusher.retire(window, &spill{store: d.DB})
			write("newer ")
			s = d.DB.NewSnapshot()
			return d.flusher.absorb(window, &spill{store: d.DB}, nil, d.DB.log.SyncAll)
		})
		defer s.Close()
		write("later ")
		checkpoint(t, d)
		synctest.Wait()
		if rows := countRows(t, s, Span{Start: []byte("a"), End: []byte("z")}); rows != 100 {
			t.Errorf("it has %d rows", rows)
		}
		if sizes := d.DB.recent.Sizes(); sizes.Total > sizes.Unflushed {
			t.Errorf("it still holds a window: %+v", sizes)
		}
	})
}
