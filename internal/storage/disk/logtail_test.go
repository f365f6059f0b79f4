package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var testStore = storePath(vfs.Default, testDir) + "/"

// newestLog is the last segment that has been written to.
func newestLog(t *testing.T, files vfs.FS) string {
	names, err := files.List(testStore)
	must(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	slices.Sort(names)
	if last := len(names) - 1; last > 0 && len(bytes.Trim(readFile(t, files, testStore+names[last]), "\x00")) == 0 {
		names = names[:last]
	}
	return testStore + slices.Max(names)
}

// Only damage to the very last write can pass for a crash.
func TestDamageToTheNewestLogIsNoTornWrite(t *testing.T) {
	for _, size := range []int{100, 5000, 50_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const rows, undecidable = 40, 1
				sound := vfs.NewCrashableMem()
				d := mustOpen(t, sound)
				defer d.Close()
				enrol(t, d)
				for i := range rows {
					must(t, put(d, fmt.Sprint(i), noise(size)))
				}
				synctest.Wait()
				for at := 0.0; at < 1; at += 1.0 / 64 {
					files := powerCut(sound)
					flip(t, files, segmentPath(d.DB.log.Durable().Segment), at)
					damaged, err := tryOpen(files, "n1")
					if errors.Is(err, ErrCorrupt) {
						continue
					}
					must(t, err)
					if lost := d.Syncs() - damaged.Syncs(); lost > undecidable {
						t.Errorf("flipped at %.2f, it opens without its last %d syncs", at, lost)
					}
					must(t, damaged.Close())
				}
			})
		})
	}
}

// With several writers, more is appended while a sync is under way, and a power cut
// may keep the later parts of a write without the earlier.
func TestTornConcurrentWritesAreNoDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var torn []*vfs.MemFS
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Millisecond)
				torn = append(torn, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: random}))
			}
			return nil
		})))
		defer d.Close()
		var writers sync.WaitGroup
		for w := range 8 {
			writers.Go(func() {
				for i := range 60 {
					time.Sleep(time.Duration(w) * 130 * time.Microsecond)
					if err := put(d, fmt.Sprint(w, " ", i), noise(w*i*40)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		if writers.Wait(); len(torn) < 60 {
			t.Errorf("only %d syncs were torn", len(torn))
		}
		for _, image := range torn {
			must(t, mustOpen(t, image).Close())
		}
	})
}

func TestClusterOfOneNeverStartsEmptyByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		d.SetAlone(true)
		must(t, d.Close())
		must(t, files.Remove(newestLog(t, files)))
		_, err := tryOpen(files, "n1")
		wantError(t, err, restoreAdvice)
	})
}
