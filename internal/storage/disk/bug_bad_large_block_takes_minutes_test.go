package disk

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
