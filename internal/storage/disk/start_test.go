package disk

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
