package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var small = Options{SegmentBytes: 16 << 10, Segments: 4}

func folder(files vfs.FS) Folder { return Folder{FS: files, Dir: "/", Secret: [16]byte{1}} }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, files vfs.FS) *Log {
	t.Helper()
	l, err := Open(folder(files), small, 0)
	must(t, err)
	return l
}

func add(l *Log, record []byte) Position {
	return l.Append(len(record), func(to []byte) { copy(to, record) })
}

// nth is a record that says which it is. It has no zeros, and its size varies.
func nth(n int) []byte { return bytes.Repeat(fmt.Appendf(nil, "<%d>", n), 1+n*37%400) }

// replayed counts the records from a position on, which must be nth(first) and those after it.
func replayed(t *testing.T, files vfs.FS, from Position, first int) (end int, err error) {
	t.Helper()
	end = first
	err = Replay(folder(files), from, func(r Record) bool {
		if !bytes.Equal(r.Data, nth(end)) {
			t.Fatalf("record %d reads %.20q", end, r.Data)
		}
		end++
		return true
	})
	return end, err
}

// The power is cut before every change to a file, and keeps none, some or all of what was not fsynced.
func TestPowerCutAtEveryStepKeepsAPrefixWithAllThatWasSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type cut struct {
			files         *vfs.MemFS
			from          Position
			first, synced int
		}
		var (
			files, random = vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
			mu            sync.Mutex
			now           cut
			cuts          []cut
			recycled      int
		)
		l := open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind == errorfs.OpRename {
				recycled++
			}
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && now.from.Segment != 0 {
				for _, kept := range []int{0, 50, 100} {
					now.files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random})
					cuts = append(cuts, now)
				}
			}
			return nil
		})))
		note := func(change func()) {
			mu.Lock()
			defer mu.Unlock()
			change()
		}
		note(func() { now.from = l.Durable() })
		for n := range 600 {
			if at := add(l, nth(n)); n%5 == 4 {
				must(t, l.Sync(at))
				note(func() { now.synced = n + 1 })
				synctest.Wait()
			}
			if n%50 == 49 {
				note(func() { now.from, now.first = l.Durable(), n+1 })
				l.Release(l.Durable().Segment)
			}
		}
		must(t, l.Close())

		for i, c := range cuts {
			if end, err := replayed(t, c.files, c.from, c.first); err != nil || end < c.synced {
				t.Fatalf("cut %d kept %d records of %d that were synced: %v", i, end, c.synced, err)
			}
		}
		if t.Logf("%d cuts, %d segments recycled", len(cuts), recycled); recycled < 20 {
			t.Error("too few were recycled")
		}
	})
}

func rewrite(t testing.TB, files vfs.FS, path string, change func([]byte) []byte) {
	f, err := files.Open(path)
	must(t, err)
	data, err := io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	f, err = files.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(change(data))
	must(t, errors.Join(err, f.Close()))
}

// Damage is reported, or costs nothing, or costs only the last frame. The last segments are recycled ones.
func TestDamageIsToldFromATornWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const first, records = 100, 150
		sound := vfs.NewCrashableMem()
		l := open(t, sound)
		var from Position
		for n := range records {
			if n == first {
				from = l.Durable()
				l.Release(from.Segment)
			}
			must(t, l.Sync(add(l, nth(n))))
			synctest.Wait()
		}
		end := l.Durable()
		sound = sound.CrashClone(vfs.CrashCloneCfg{})
		must(t, l.Close())

		try := func(what string, damage func(vfs.FS)) {
			files := sound.CrashClone(vfs.CrashCloneCfg{})
			damage(files)
			if n, err := replayed(t, files, from, first); !errors.Is(err, ErrDamaged) && (err != nil || n < records-1) {
				t.Errorf("%s: it reads %d records of %d, and says %v", what, n, records, err)
			}
		}
		for segment := from.Segment; segment <= end.Segment; segment++ {
			path := folder(sound).path(segment)
			try(path+" removed", func(files vfs.FS) { must(t, files.Remove(path)) })
			try(path+" emptied", func(files vfs.FS) { rewrite(t, files, path, func([]byte) []byte { return nil }) })
			if segment < end.Segment {
				try(path+" zeroed", func(files vfs.FS) { rewrite(t, files, path, func(b []byte) []byte { clear(b); return b }) })
			}
			var data []byte
			rewrite(t, sound.CrashClone(vfs.CrashCloneCfg{}), path, func(b []byte) []byte { data = b; return b })
			for at := 0; at < int(small.SegmentBytes); at += 7 {
				if at%sector >= headerSize && data[at] == 0 && at%(7*64) != 0 {
					continue // padding, which is most of these frames, is only sampled
				}
				try(fmt.Sprint(path, " flipped at ", at), func(files vfs.FS) {
					rewrite(t, files, path, func(b []byte) []byte { b[at] ^= 1; return b })
				})
			}
		}
	})
}

// A disk may put a sector in the wrong place.
func TestFrameIsGenuineOnlyWhereItWasWritten(t *testing.T) {
	files := vfs.NewMem()
	l := open(t, files)
	from := l.Durable()
	must(t, l.Sync(add(l, nth(0))))
	end := l.Durable()
	must(t, l.Close())
	rewrite(t, files, folder(files).path(end.Segment), func(b []byte) []byte { copy(b[end.Offset:], b[:end.Offset]); return b })
	if n, err := replayed(t, files, from, 0); n != 1 || err != nil {
		t.Errorf("it reads %d records, and says %v", n, err)
	}
}

func TestConcurrentCallersShareAnFsyncAndWaitForTwoAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fsync, callers = 10 * time.Millisecond, 100
		var fsyncs atomic.Int32
		l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				fsyncs.Add(1)
				time.Sleep(fsync)
			}
			return nil
		})))
		var calls sync.WaitGroup
		for n := range callers {
			calls.Go(func() {
				began := time.Now()
				if err := l.Sync(add(l, nth(n))); err != nil || time.Since(began) < fsync || time.Since(began) > 2*fsync {
					t.Errorf("a call took %v: %v", time.Since(began), err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		calls.Wait()
		if must(t, l.Close()); fsyncs.Load() > callers/10+2 {
			t.Errorf("%d fsyncs", fsyncs.Load())
		}
	})
}

func TestNothingIsWrittenAfterAFailedFsync(t *testing.T) {
	var failing atomic.Bool
	files := vfs.NewMem()
	l := open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && failing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	from := l.Durable()
	failing.Store(true)
	for n := range 3 {
		if err := l.Sync(add(l, nth(n))); !errors.Is(err, syscall.EIO) {
			t.Errorf("sync %d says %v", n, err)
		}
	}
	_ = l.Close()
	if n, err := replayed(t, files, from, 0); n > 1 || err != nil {
		t.Errorf("it reads %d records, and says %v", n, err)
	}
}

func TestAppendsWaitForADiskThatIsFarBehind(t *testing.T) {
	l := open(t, vfs.NewMem())
	defer l.Close()
	for appended := 0; appended < 4*minBacklog; appended += 64 << 10 {
		if add(l, make([]byte, 64<<10)); appended-int(l.Written()) > minBacklog+64<<10 {
			t.Fatalf("%d bytes are appended, and %d written", appended, l.Written())
		}
	}
}

// All who wait for a slow disk are woken at once, and there is still room for only one of them.
func TestLargeRecordsDoNotPileUpInOneFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = minBacklog + 1
		l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Second)
			}
			return nil
		})))
		var appends sync.WaitGroup
		for range 6 {
			appends.Go(func() {
				l.Append(size, func([]byte) {
					if len(l.frame) > minBacklog+size {
						t.Errorf("a frame has %d bytes", len(l.frame))
					}
				})
			})
		}
		appends.Wait()
		must(t, l.Close())
	})
}

// A commit does not wait for the next segment, and the files that are kept stay few.
func TestSegmentGrowsWhileTheNextIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		files := vfs.NewMem()
		l := open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && slow.Load() {
				time.Sleep(time.Second)
			}
			return nil
		})))
		slow.Store(true)
		from, began := l.Durable(), time.Now()
		for n := range 400 {
			if n == 100 {
				if took := time.Since(began); took > 0 || l.Durable().Segment != from.Segment {
					t.Errorf("it is at %v after %v", l.Durable(), took)
				}
				slow.Store(false)
				time.Sleep(time.Minute)
			}
			must(t, l.Sync(add(l, nth(n))))
			synctest.Wait()
		}
		if n, err := replayed(t, files, from, 0); n != 400 || err != nil {
			t.Errorf("it reads %d records, and says %v", n, err)
		}
		l.Release(l.Durable().Segment)
		if kept, _ := folder(files).segments(); len(kept) > small.Segments+2 || slices.Contains(kept, from.Segment) {
			t.Errorf("it keeps segments %v", kept)
		}
		must(t, l.Close())
	})
}

// Whatever follows the last frame, it is not read as records, nor taken for damage.
func FuzzReplay(f *testing.F) {
	stranger := append(make([]byte, headerSize), 1, 'x')
	newSigner([16]byte{2}).sign(stranger, Position{1, sector}, false, 0)
	f.Add(stranger)
	f.Add(bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, tail []byte) {
		files := vfs.NewMem()
		l := open(t, files)
		must(t, l.Sync(add(l, nth(0))))
		must(t, l.Close())
		rewrite(t, files, folder(files).path(1), func(b []byte) []byte {
			end := l.Durable().Offset
			return slices.Concat(b[:end], tail, b[min(len(b), int(end)+len(tail)):])
		})
		if n, err := replayed(t, files, Position{Segment: 1}, 0); n != 1 || err != nil {
			t.Errorf("it reads %d records, and says %v", n, err)
		}
	})
}

// A file keeps its length when it is recycled, so to count files does not bound the log.
func TestBloatedSegmentsCountForTheirLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		l := open(t, files)
		defer l.Close()
		for range 4 * small.Segments {
			must(t, l.Sync(l.Append(2*int(small.SegmentBytes), func([]byte) {})))
			l.ring.awaitNext()
			must(t, l.Sync(l.Append(1, func([]byte) {})))
		}
		if ended := int(l.Durable().Segment) - 1; l.Length() < 2*ended-1 {
			t.Errorf("%d double segments have a length of %d", ended, l.Length())
		}
		l.Release(l.Durable().Segment)
		if most := int64(small.Segments+2) * small.SegmentBytes; l.Length() != 1 || l.Size() > most {
			t.Errorf("released, they have a length of %d and take %d bytes", l.Length(), l.Size())
		}
	})
}

// A failover is five syncs, each of which follows from the one before. On a slow disk that others keep busy, each must not take two.
func TestChainOfSyncsDoesNotJustMissEachFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fsync, steps = 1700 * time.Millisecond, 5
		l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(fsync)
			}
			return nil
		})))
		var others sync.WaitGroup
		others.Go(func() {
			for range 100 {
				others.Go(func() { _ = l.Sync(add(l, []byte("other"))) })
				time.Sleep(200 * time.Millisecond)
			}
		})
		began := time.Now()
		for range steps {
			time.Sleep(5 * time.Millisecond) // a round trip
			must(t, l.Sync(add(l, []byte("step"))))
		}
		if took := time.Since(began); took > (steps+2)*fsync {
			t.Errorf("%d steps took %v", steps, took)
		}
		others.Wait()
		must(t, l.Close())
	})
}
