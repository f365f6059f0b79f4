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

const testStore = testDir + "/store-v1/"

func newestLog(t *testing.T, files vfs.FS) string {
	names, err := files.List(testStore)
	must(t, err)
	return testStore + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
}

// Small rows all lie in the log's last block. Large ones leave Pebble's own count far behind.
func TestDamageToTheNewestLogIsNoTornWrite(t *testing.T) {
	for _, size := range []int{100, 5000, 50_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const rows, undecidable = 40, 3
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
					flip(t, files, newestLog(t, files), at)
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

// With several writers, chunks are written while a sync is under way, and a power cut
// may keep later ones without the earlier.
func TestTornConcurrentWritesAreNoDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		files, random, images := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), 0
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Millisecond)
				images++
				if err := checkLogTail(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: random}), testStore); err != nil {
					t.Error(err)
				}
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
		if writers.Wait(); images < 60 {
			t.Errorf("only %d syncs were torn", images)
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

func FuzzLogTail(f *testing.F) {
	markers := syncMarkers{tag: noise(tagSize)}
	first, serial := markers.next()
	markers.synced(serial)
	second, _ := markers.next()
	f.Add(make([]byte, 64))
	f.Add(slices.Concat(first, second[:markerSize-1]))
	f.Add(slices.Concat(first, second))
	f.Fuzz(func(t *testing.T, tail []byte) {
		if lost, _ := holdsSyncedWrite(bytes.NewReader(tail), markers.tag); lost && !bytes.Contains(tail, markers.tag) {
			t.Fatal("bytes without the tag were believed")
		}
	})
}
