package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

const testDir = "/var/data"

// kindInPebble is one of the journal's that is not kept in runs.
const kindInPebble = KindReceived + 1

func tryOpen(files vfs.FS, name string, options ...Option) (*Disk, error) {
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS, e.Metrics = files, prometheus.NewRegistry()
	if earlier, err := OpenEarlier(e, testDir); err != nil {
		return nil, err
	} else if earlier != nil {
		if err := errors.Join(earlier.Convert(), earlier.Close()); err != nil {
			return nil, err
		}
	}
	return Open(e, testDir, name, append([]Option{WithMemory(4 << 20)}, options...)...)
}

func mustOpen(t *testing.T, files vfs.FS, options ...Option) *Disk {
	t.Helper()
	d, err := tryOpen(files, "n1", options...)
	must(t, err)
	return d
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one that says %q", err, text)
	}
}

func enrol(t *testing.T, d *Disk) {
	t.Helper()
	b := d.DB.NewBatch()
	defer b.Close()
	must(t, d.Enrol(b, 7))
}

func put(d *Disk, key string, value []byte) error {
	b := d.DB.NewBatch()
	defer b.Close()
	b.Set([]byte(key), value)
	return d.Sync(b)
}

// commit is put without the sync.
func commit(t *testing.T, d *Disk, key string, value []byte) {
	t.Helper()
	b := d.DB.NewBatch()
	defer b.Close()
	b.Set([]byte(key), value)
	must(t, b.Commit())
}

// checkpoint leaves the tables as the only copy of all that has been written.
func checkpoint(t *testing.T, d *Disk) {
	t.Helper()
	_, err := d.checkpoints.checkpoint()
	must(t, err)
}

func has(d *Disk, key string) bool {
	found := false
	_ = d.get([]byte(key), func([]byte) error { found = true; return nil })
	return found
}

func powerCut(files *vfs.MemFS) *vfs.MemFS { return files.CrashClone(vfs.CrashCloneCfg{}) }

func TestIdentityIsKeptOnlyOnceEnrolled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		first := mustOpen(t, files)
		must(t, first.Close())
		second := mustOpen(t, files)
		defer second.Close()
		if second.Node() == first.Node() || second.Cluster() != 0 || !second.Trusted() {
			t.Fatal("a disk that never enrolled must start as a stranger")
		}
		enrol(t, second)
		third := mustOpen(t, powerCut(files))
		defer third.Close()
		if third.Node() != second.Node() || third.Cluster() != 7 || third.Trusted() {
			t.Fatal("an enrolled disk must keep its identity, and start untrusted")
		}
	})
}

func TestSyncNumberStandsStillUntilTrusted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, put(d, "a", nil))
		must(t, d.Close())
		for range 3 {
			d = mustOpen(t, files)
			must(t, put(d, "b", nil))
			must(t, d.Close())
		}
		d = mustOpen(t, files)
		defer d.Close()
		d.Trust()
		must(t, put(d, "c", nil))
		if d.Syncs() != 3 {
			t.Fatalf("sync number is %d, want 3", d.Syncs())
		}
	})
}

func TestMarksAreSavedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		wantSaved := func(after time.Duration, want uint64) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			crashed := mustOpen(t, powerCut(files))
			defer crashed.Close()
			if got := crashed.Mark(2); got != want {
				t.Fatalf("the saved mark is %d, want %d", got, want)
			}
		}
		d.Glimpse(2, 0)
		wantSaved(witnessDelay, 0)
		d.Glimpse(2, 5) // a first mark does not wait
		wantSaved(witnessDelay, 5)
		d.Glimpse(2, 6)
		wantSaved(witnessDelay, 5)
		d.Witness(2, 6)
		wantSaved(witnessDelay, 6)
		d.Glimpse(2, 8)
		d.Glimpse(2, 7)
		wantSaved(glimpseDelay, 8)
		if d.Syncs() != 0 {
			t.Fatal("saving marks took a sync number")
		}
		d.Witness(2, 9)
		must(t, put(d, "a", nil))
		wantSaved(0, 9)
	})
}

func TestOpenRefusesTheWrongFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		_, err := tryOpen(files, "n1")
		wantError(t, err, "in use by another process")
		must(t, d.Close())

		_, err = tryOpen(files, "n2")
		wantError(t, err, `belongs to node "n1", not "n2"`)

		// Beside a store of an older format, a node would start as if its disk were lost.
		for _, other := range []int{oldestFormat - 1, quotingFormat + 1} {
			store := fmt.Sprint(testDir, "/", storePrefix, other)
			must(t, files.MkdirAll(store, 0o700))
			_, err = tryOpen(files, "n1")
			wantError(t, err, "run the version that wrote it")
			_, err = ListCondemned(files, testDir) // which takes no lock
			wantError(t, err, "run the version that wrote it")
			must(t, files.RemoveAll(store))
		}

		again := mustOpen(t, files)
		defer again.Close()
		if again.Node() != d.Node() {
			t.Fatal("a refusal cost the disk its identity")
		}
	})
}

func TestCondemnedStoresAreKeptUntilSupersededAndThenFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		for _, why := range []error{ErrStale, ErrCorrupt, pebble.ErrCorruption, ErrStale} {
			d := mustOpen(t, files)
			if d.Cluster() != 0 {
				t.Fatal("a condemned store was opened again")
			}
			enrol(t, d)
			d.Fail(why)
			must(t, d.Close())
		}
		d := mustOpen(t, files)
		defer d.Close()
		stores, err := d.SetAside()
		must(t, err)
		wantKept := func(want ...string) {
			t.Helper()
			must(t, d.PruneSetAside())
			kept, err := files.List(testDir + "/set-aside")
			must(t, err)
			if slices.Sort(kept); !slices.Equal(kept, want) {
				t.Fatalf("kept %v, want %v", kept, want)
			}
		}
		wantKept("1", "2", "3", "4")
		for _, store := range stores[1:] {
			must(t, d.Supersede(store))
		}
		wantKept("1", "3", "4")
		must(t, d.Supersede(stores[0]))
		wantKept("3", "4")
	})
}

func TestClusterOfOneKeepsItsCorruptStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		d.SetAlone(true)
		d.Fail(ErrCorrupt)
		must(t, d.Close())
		_, err := tryOpen(files, "n1")
		wantError(t, err, "restore the folder from a backup")
	})
}

func TestScratchTableIsIngested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		w := d.NewTable()
		must(t, errors.Join(w.Set([]byte("a"), nil), w.Close(), d.Ingest([]*Table{w})))
		if !has(d, "a") {
			t.Fatal("the ingested row is missing")
		}
	})
}

func TestFolderThatWasNeverSyncedSurvivesAPowerCut(t *testing.T) {
	files := vfs.NewCrashableMem()
	must(t, files.MkdirAll(testDir, 0o700))
	d := mustOpen(t, files)
	enrol(t, d)
	after := mustOpen(t, powerCut(files))
	if after.Node() != d.Node() {
		t.Error("the power cut took the whole folder")
	}
	must(t, errors.Join(d.Close(), after.Close()))
}
