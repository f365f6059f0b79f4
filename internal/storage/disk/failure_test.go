package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// noise does not compress, so that a few rows fill a write buffer.
func noise(n int) []byte {
	value := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

func inject(files vfs.FS, injector errorfs.Injector) vfs.FS { return errorfs.Wrap(files, injector) }

// Every write of a run that opens, flushes, compacts and reopens is made to fail
// in turn. No failure may hang or panic, and no success may be lost.
func TestEachWriteMayFail(t *testing.T) {
	t.Parallel()
	value := noise(100 << 10)
	for nth, reached := int64(1), true; reached; nth++ {
		synctest.Test(t, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			var writes atomic.Int64
			faulty := inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && writes.Add(1) >= nth {
					return syscall.ENOSPC
				}
				return nil
			}))
			var saved []string
			var announced uint64
			run := func() error {
				d, err := tryOpen(faulty, "n1")
				if err != nil {
					return err
				}
				defer d.Close()
				for i := range 10 {
					key := fmt.Sprint("row ", i, " of ", len(saved))
					if err := put(d, key, value); err != nil {
						wantError(t, err, "the disk is full")
						wantError(t, put(d, "later", nil), "the disk is full")
						return err
					}
					saved, announced = append(saved, key), d.Syncs()
					if i%3 != 0 {
						continue
					}
					if err := d.flusher.flush(); err != nil {
						wantError(t, put(d, "later", nil), "the disk is full")
						return err
					}
				}
				return nil
			}
			err := run()
			if err == nil {
				err = run()
			}
			if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt)) {
				t.Fatalf("write %d: a full disk was reported as %v", nth, err)
			}
			reached = writes.Load() >= nth

			for _, after := range []vfs.FS{files.CrashClone(vfs.CrashCloneCfg{}), files} { // a power cut, and a mere exit
				d := mustOpen(t, after)
				if i := slices.IndexFunc(saved, func(key string) bool { return !has(d, key) }); i >= 0 || d.Syncs() < announced {
					t.Fatalf("write %d: lost row %d of %d, or went back from sync %d to %d", nth, i, len(saved), announced, d.Syncs())
				}
				must(t, d.Close())
			}
		})
		if !reached {
			t.Logf("failed each of %d writes", nth-1)
		}
	}
}

// A crash in the middle of a sync may keep any part of it. The disk must then
// look neither corrupt, nor older than a number that it has given out.
func TestTornWriteIsNeitherCorruptNorStale(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		random := rand.New(rand.NewPCG(1, 2))
		var torn atomic.Pointer[vfs.MemFS]
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				torn.Store(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: random}))
			}
			return nil
		})))
		defer d.Close()
		for i := range 200 {
			announced := d.Syncs()
			must(t, put(d, fmt.Sprint(i), noise(i*i*3)))
			image := torn.Swap(nil)
			if image == nil {
				t.Fatalf("write %d was reported saved, but no log was synced", i)
			}
			crashed := mustOpen(t, image)
			if crashed.Syncs() < announced {
				t.Fatalf("after a torn write the disk is at sync %d, below %d", crashed.Syncs(), announced)
			}
			must(t, crashed.Close())
		}
	})
}

// flip inverts one byte of a file, at a fraction of its length. The zeros ahead of a log do not count.
func flip(t *testing.T, files vfs.FS, path string, at float64) {
	t.Helper()
	f, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	if strings.HasSuffix(path, ".log") {
		data = bytes.TrimRight(data, "\x00")
	}
	if len(data) > 0 {
		i := int(at * float64(len(data)))
		_, err = f.WriteAt([]byte{^data[i]}, int64(i))
		must(t, err)
	}
}

// Whichever byte is damaged, the disk is found corrupt, or has all its rows, or
// has a lower sync number, which its peers will notice.
func TestDamageNeverGoesUnnoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = 70
		store := testStore
		sound := vfs.NewCrashableMem()
		d := mustOpen(t, sound)
		enrol(t, d)
		for i := range rows {
			must(t, put(d, fmt.Sprint("row ", i), noise(5000)))
			if i == 20 || i == 40 {
				checkpoint(t, d)
			}
		}
		synctest.Wait()
		image := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}) // as after SIGKILL
		must(t, d.Close())

		names, err := image.List(store)
		must(t, err)
		outcomes := map[string]int{}
		try := func(name, how string, damage func(vfs.FS)) {
			files := powerCut(image)
			damage(files)
			damaged, err := tryOpen(files, "n1")
			whole := err == nil
			if err == nil {
				synctest.Wait() // for the checks that Pebble makes in the background
				for i := 0; i < rows && whole; i++ {
					whole = has(damaged, fmt.Sprint("row ", i))
				}
				err = damaged.Err()
				must(t, damaged.Close())
			}
			kind := strings.Trim(name, "0123456789.-")
			switch {
			case errors.Is(err, ErrCorrupt):
				outcomes[kind+": corrupt"]++
				next := mustOpen(t, files)
				if next.Cluster() != 0 {
					t.Errorf("%s %s: the corrupt store was not set aside", name, how)
				}
				must(t, next.Close())
			case err != nil:
				t.Errorf("%s %s: reported as %v", name, how, err)
			case whole:
				outcomes[kind+": harmless"]++
			case damaged.Syncs() < d.Syncs():
				outcomes[kind+": looks old"]++
			default:
				t.Errorf("%s %s: rows are missing, and nothing shows it", name, how)
			}
		}
		for _, name := range names {
			try(name, "emptied", func(files vfs.FS) {
				f, err := files.Create(store+name, vfs.WriteCategoryUnspecified)
				must(t, err)
				must(t, f.Close())
			})
			try(name, "removed", func(files vfs.FS) { must(t, files.Remove(store+name)) })
			for at := 0.0; at < 1; at += 1.0 / 32 {
				try(name, fmt.Sprint("flipped at ", at), func(files vfs.FS) { flip(t, files, store+name, at) })
			}
		}
		t.Log(outcomes)
	})
}

func TestStallIsSeenAndPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		d := mustOpen(t, inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && slow.Swap(false) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})))
		defer d.Close()
		slow.Store(true)
		done := make(chan error)
		go func() { done <- put(d, "a", nil) }()
		time.Sleep(stallAfter / 2)
		early := d.Stalled()
		time.Sleep(stallAfter)
		during := d.Stalled()
		must(t, <-done)
		if early || !during || d.Stalled() {
			t.Fatalf("stalled early: %v, during: %v, after: %v", early, during, d.Stalled())
		}
	})
}

// unlistableFS has no room to list one folder, the first time.
type unlistableFS struct {
	vfs.FS
	folder string
}

func (u *unlistableFS) List(folder string) ([]string, error) {
	if folder == u.folder {
		u.folder = ""
		return nil, syscall.ENOSPC
	}
	return u.FS.List(folder)
}

func TestBugFailedListingDeletesTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &unlistableFS{FS: vfs.NewMem()}
		open := func() (*Disk, error) {
			e := env.System(slog.New(slog.DiscardHandler))
			e.FS, e.Metrics = files, prometheus.NewRegistry()
			return Open(e, testDir, "n1", WithMemory(64<<20))
		}
		d, err := open()
		must(t, err)
		enrol(t, d)
		must(t, d.Close())
		list := func() []string {
			names, err := files.List(d.folder.store)
			must(t, err)
			return slices.Sorted(slices.Values(names))
		}
		before := list()

		files.folder = d.folder.store
		if _, err = open(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the start ended with %v", err)
		}
		if after := list(); !slices.Equal(after, before) {
			t.Errorf("of %v, the failed start has left %v", before, after)
		}
	})
}

// A start that cannot tell whether its store is condemned must not set it aside.
func TestBugFailedStatSetsASoundDiskAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, put(d, "acknowledged", nil))
		must(t, d.Close())

		failed := false
		if d, err := tryOpen(inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, condemnedName) && !failed {
				failed = true
				return &fs.PathError{Op: "stat", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})), "n1"); err == nil { // to refuse would be right
			must(t, d.Close())
		}

		d = mustOpen(t, files)
		defer d.Close()
		if aside, _ := d.SetAside(); len(aside) > 0 {
			t.Errorf("after one failed stat the sound store is in %s (taken for an old copy: %v), and the node has its row: %v",
				aside[0].Path, aside[0].Stale(), has(d, "acknowledged"))
		}
	})
}

type unmeasurableFS struct {
	vfs.FS
	failures *atomic.Int64
}

func (u unmeasurableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	u.failures.Add(1)
	return vfs.DiskUsage{}, syscall.EINTR
}

func TestBugFailedStatfsStopsTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := unmeasurableFS{vfs.NewMem(), new(atomic.Int64)}
		d := mustOpen(t, files)
		defer d.Close()
		bury(t, d)
		if must(t, put(d, "later", nil)); files.failures.Load() == 0 {
			t.Error("nobody asked how much room there is")
		}
	})
}

// A write began long ago, and its system call has returned. Its goroutine only waits for the one processor.
func TestBugStarvedNodeBlamesItsDisk(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g := newGuard(vfs.NewMem(), func(err error) { t.Error(err) }, nil, nil, 0)
	d := &Disk{guard: g}
	began, returns, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		g.change("sync", "file", func() error {
			close(began)
			<-returns
			return nil
		})
	}()
	<-began
	g.mu.Lock()
	g.pending[g.writes] = time.Now().Add(-2 * stallAfter)
	g.mu.Unlock()
	if !d.Stalled() {
		t.Error("a write that is stuck is no stall")
	}
	close(returns)
	if d.Stalled() {
		t.Error("a write that has returned is taken for a stall")
	}
	<-done
}
