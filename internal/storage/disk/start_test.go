package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Level 0 also grows with each life that fails just after its disk has opened, before any compaction ends.
func TestStartCompactsALevelThatWouldStallIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		d.compactions.held.Store(true)
		enrol(t, d)
		for range stallDepth - 2 {
			must(t, errors.Join(put(d, "row", nil), d.flusher.flush()))
		}
		must(t, errors.Join(put(d, "row", nil), d.Close()))

		d = mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt {
				time.Sleep(time.Microsecond) // a compaction takes its time
			}
			return nil
		})))
		defer d.Close()
		if depth := d.db.Metrics().Levels[0].Sublevels; depth >= stallDepth/2 || !has(d, "row") {
			t.Errorf("level 0 is still %d deep", depth)
		}
	})
}

// The disk fills up at some write of a start, and the power may fail at any step of taking that back.
func TestStartThatFindsNoRoomIsTakenBackSafely(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		sound, random := filled(t), rand.New(rand.NewPCG(1, 2))
		for room, failed := 0, true; failed; room++ {
			var mu sync.Mutex
			files, writes := powerCut(sound), 0
			images := []*vfs.MemFS{files}
			d, err := tryOpen(inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				if op.Kind == errorfs.OpFileWrite {
					if writes++; writes > room {
						return syscall.ENOSPC
					}
				} else if op.Kind == errorfs.OpRemove && writes > room {
					images = append(images, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
				}
				return nil
			})), "n1")
			if failed = err != nil; !failed {
				_ = d.Close()
				break
			}
			for _, kind := range []string{".sst", ".log"} {
				if before, after := contents(t, sound, testStore, kind), contents(t, files, testStore, kind); !maps.Equal(before, after) {
					t.Fatalf("with room for %d writes, a start left %d %s files for %d", room, len(after), kind, len(before))
				}
			}
			for _, image := range images {
				d := mustOpen(t, image)
				for i := range storedRows {
					if !has(d, fmt.Sprintf("row %02d", i)) {
						t.Errorf("with room for %d writes, row %d is lost", room, i)
					}
				}
				must(t, d.Close())
			}
		}
	})
}

// However often a supervisor has started a node under a wrong name, its disk must open under the right one.
func TestBugRefusedStartsBrickTheDisk(t *testing.T) {
	files := inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(time.Millisecond) // as on a real disk, a table takes a moment
		}
		return nil
	}))
	open := func(name string) (*Disk, error) {
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS, e.Metrics = files, prometheus.NewRegistry()
		return Open(e, testDir, name, WithMemory(4<<20), WithSegments(16<<10))
	}
	const refused = 999
	synctest.Test(t, func(t *testing.T) {
		d, err := open("n1")
		must(t, err)
		enrol(t, d)
		must(t, d.Close())
		for range refused {
			_, err := open("typo")
			wantError(t, err, "belongs to node")
		}
	})

	opened := make(chan error, 1)
	go func() {
		d, err := open("n1")
		if err == nil {
			err = d.Close()
		}
		opened <- err
	}()
	select {
	case err := <-opened:
		must(t, err)
	case <-time.After(20 * time.Second):
		t.Fatalf("after %d starts under a wrong name, one under the right name has not opened the disk in 20 s", refused)
	}
}

// stuckCompactions lets none write until it is freed.
type stuckCompactions struct {
	vfs.FS
	freed <-chan struct{}
}

func (s stuckCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-s.freed
	}
	return s.FS.Create(name, category)
}

// Large rows have piled up as far as they may. After a restart the next must still wait for their compaction.
func TestBugRestartForgetsLargeFlushes(t *testing.T) {
	const size, memory = 64 << 10, 128 << 10
	synctest.Test(t, func(t *testing.T) {
		waits := func(d *Disk) bool {
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			d.AwaitDebt(ctx, size, memory)
			return ctx.Err() != nil
		}
		files, freed := vfs.NewCrashableMem(), make(chan struct{})
		d := mustOpen(t, stuckCompactions{files, freed})
		defer d.Close()
		for !waits(d) {
			must(t, put(d, "\x20row", noise(size)))
			must(t, d.flusher.flush())
		}

		restarted := mustOpen(t, stuckCompactions{powerCut(files), freed})
		defer restarted.Close()
		if !waits(restarted) {
			t.Errorf("a large write adds to a debt of %d flushes", restarted.Debt())
		}
		if close(freed); waits(restarted) {
			t.Error("it waits though they have been compacted")
		}
	})
}
