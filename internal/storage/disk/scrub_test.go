package disk

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

func TestScrubFindsDamageThatTheCachesHide(t *testing.T) {
	harms := map[string]func(vfs.FS, string) error{
		"removed": vfs.FS.Remove,
		"changed": func(files vfs.FS, path string) error {
			f, err := files.OpenReadWrite(path, "")
			if err != nil {
				return err
			}
			_, err = f.WriteAt([]byte("damage"), 3)
			return errors.Join(err, f.Close())
		},
	}
	for suffix, kind := range map[string]byte{".sst": kindInPebble, runs.Suffix: KindReceipt} {
		for name, harm := range harms {
			t.Run(name+suffix, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					files := vfs.NewMem()
					d := mustOpen(t, files)
					defer d.Close()
					commit(t, d, string(kind), []byte("a row"))
					if must(t, d.Scrub(t.Context())); !has(d, string(kind)) {
						t.Fatal("the row is gone")
					}
					time.Sleep(scrubHolds + time.Second)
					names, err := files.List(testStore)
					must(t, err)
					names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
					must(t, harm(files, testStore+slices.Max(names)))
					if err := d.Scrub(t.Context()); !errors.Is(err, ErrCorrupt) {
						t.Errorf("the scrub says %v", err)
					}
				})
			})
		}
	}
}

// The damage is found beneath Pebble, by a running node and by a salvage, and costs only that row.
func TestBugBadLargeBlockTakesMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, put(d, "large", noise(300<<10)))
		must(t, put(d, "sound", noise(20<<10)))
		checkpoint(t, d)
		must(t, d.Close())
		for name, table := range contents(t, files, testStore, ".sst") {
			if len(table) > 300<<10 {
				flip(t, files, testStore+name, 0.5)
			}
		}
		ignore := func([]byte) error { return nil }

		remains, err := openRemains(files, testStore)
		must(t, err)
		must(t, get(remains.rows, []byte("sound"), ignore))
		for _, err := range []error{get(remains.rows, []byte("large"), ignore), remains.Verify()} {
			if wantError(t, err, "a large block fails its checksum"); !IsDamage(err) {
				t.Errorf("%v is not taken for damage", err)
			}
		}
		remains.Close()

		if d, err = tryOpen(files, "n1"); err == nil {
			has(d, "large")
			err = d.Err()
			d.Close()
		}
		if wantError(t, err, "a large block fails its checksum"); !errors.Is(err, ErrCorrupt) {
			t.Errorf("the disk failed with %v", err)
		}
	})
}
