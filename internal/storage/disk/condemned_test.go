package disk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

const storedRows = 60

// filled is a disk with rows in two tables and in its log, as a power cut leaves it.
func filled(t *testing.T) *vfs.MemFS { return filledUnder(t, "") }

func filledUnder(t *testing.T, prefix string) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	d := mustOpen(t, files)
	defer d.Close()
	enrol(t, d)
	for i := range storedRows {
		must(t, put(d, fmt.Sprintf("%srow %02d", prefix, i), noise(3000)))
		if i == 19 || i == 39 {
			checkpoint(t, d)
		}
	}
	synctest.Wait()
	return powerCut(files)
}

func condemn(t *testing.T, files vfs.FS, why error) {
	d := mustOpen(t, files)
	d.Fail(why)
	must(t, d.Close())
}

func takeBack(files vfs.FS) error {
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS = files
	folder, err := OpenOffline(e, testDir)
	if err != nil {
		return err
	}
	defer folder.Close()
	plan, err := folder.PlanTakeBack()
	if err != nil {
		return err
	}
	return plan.Do()
}

// contents reads the files of a folder whose names end so.
func contents(t *testing.T, files vfs.FS, dir, suffix string) map[string]string {
	names, err := files.List(dir)
	must(t, err)
	all := map[string]string{}
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			all[name] = string(readFile(t, files, files.PathJoin(dir, name)))
		}
	}
	return all
}

func TestFolderRemembersItsClusterAndEnrolsInNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := filled(t)
		condemn(t, files, ErrCorrupt)
		d := mustOpen(t, powerCut(files))
		defer d.Close()
		if d.Cluster() != 0 || d.Remembered() != 7 {
			t.Fatalf("it is enrolled in %v, and remembers %v", d.Cluster(), d.Remembered())
		}
		b := d.DB.NewBatch()
		defer b.Close()
		wantError(t, d.Enrol(b, 8), "cannot enrol")
		enrol(t, d)
	})
}

// The command is made to fail at each of its changes in turn, and the power is then cut.
func TestSoundDiskIsTakenBackUntrustedWhereverThatIsInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := filled(t)
		condemn(t, image, ErrCorrupt)
		must(t, mustOpen(t, image).Close())
		for nth, done := 1, false; !done; nth++ {
			files, writes := powerCut(image), 0
			done = takeBack(inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
					if writes++; writes >= nth {
						return syscall.EROFS
					}
				}
				return nil
			}))) == nil
			if files = powerCut(files); !done {
				must(t, takeBack(files))
			}
			d := mustOpen(t, files)
			if d.Cluster() != 7 || d.Trusted() || d.Syncs() != storedRows+1 || !has(d, "row 00") || !has(d, "row 59") {
				t.Fatalf("change %d: it is of cluster %v, at sync %d; trusted: %v", nth, d.Cluster(), d.Syncs(), d.Trusted())
			}
			must(t, d.Close())
		}
	})
}

func TestDiskThatMayHaveForgottenAVoteIsNotTakenBack(t *testing.T) {
	damage := func(suffix string) func(*testing.T, vfs.FS) {
		return func(t *testing.T, files vfs.FS) {
			if suffix == ".log" { // of which only the last third comes after the checkpoint
				for name := range contents(t, files, testStore, suffix) {
					if at := bytes.Index(readFile(t, files, testStore+name), []byte("row 50")); at >= 0 {
						overwrite(t, files, testStore+name, at, []byte{^byte('r')})
					}
				}
			} else {
				flip(t, files, testStore+slices.Max(slices.Collect(maps.Keys(contents(t, files, testStore, suffix)))), 0.5)
			}
			must(t, (&folder{env: env.Env{FS: files}}).createFile(testStore, condemnedName, ErrCorrupt.Error()))
		}
	}
	for name, c := range map[string]struct {
		spoil func(*testing.T, vfs.FS)
		want  string
	}{
		"an old copy":     {func(t *testing.T, files vfs.FS) { condemn(t, files, ErrStale) }, "old copy"},
		"a damaged log":   {damage(".log"), "is damaged, so it must not vote"},
		"a damaged table": {damage(".sst"), "is damaged, so it must not vote"},
		"one that was replaced": {func(t *testing.T, files vfs.FS) {
			condemn(t, files, ErrCorrupt)
			d := mustOpen(t, files)
			enrol(t, d)
			must(t, d.Close())
		}, "has since joined"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files := filled(t)
				c.spoil(t, files)
				wantError(t, takeBack(files), c.want)
			})
		})
	}
}

// Whichever file is damaged, reading the remains changes nothing. They never pass for sound
// unless they are, or lack only syncs that peers would notice, and have no hole that reads as empty.
func TestRemainsAreAPrefixOfTheWritesOrSaySo(t *testing.T) {
	for name, prefix := range map[string][]byte{"tables": nil, "runs": {KindPartition}} {
		t.Run(name, func(t *testing.T) { damageEachFile(t, string(prefix)) })
	}
}

func damageEachFile(t *testing.T, prefix string) {
	synctest.Test(t, func(t *testing.T) {
		image, outcomes := filledUnder(t, prefix), map[string]int{}
		try := func(what string, damage func(vfs.FS)) {
			files := powerCut(image)
			damage(files)
			before := contents(t, files, testStore, "")
			remains, err := openRemains(files, testStore)
			if err != nil {
				outcomes["unreadable"]++
				return
			}
			failed := 0
			for i := range storedRows {
				found := false
				if err := get(remains.rows, fmt.Appendf(nil, "%srow %02d", prefix, i), func([]byte) error { found = true; return nil }); err != nil {
					failed++
				} else if synced := uint64(i+2) <= remains.Syncs; found != synced {
					t.Errorf("%s: at sync %d, row %d is there: %v", what, remains.Syncs, i, found)
				}
			}
			switch sound := remains.Verify() == nil; {
			case sound && failed > 0:
				t.Errorf("%s: it passes for sound, and %d rows cannot be read", what, failed)
			case sound && holdsRows(strings.Fields(what)[0]):
				t.Errorf("%s: it passes for sound", what)
			case sound:
				outcomes["sound"]++
			case remains.Cut != nil && remains.Syncs > 40:
				outcomes["cut"]++
			case failed > 0 && failed < storedRows:
				outcomes["partly readable"]++
			}
			if remains.Close(); !maps.Equal(before, contents(t, files, testStore, "")) {
				t.Errorf("%s: reading changed the store", what)
			}
		}
		for name := range contents(t, image, testStore, "") {
			try(name+" removed", func(files vfs.FS) { must(t, files.Remove(testStore+name)) })
			for at := 0.0; at < 1; at += 1.0 / 16 {
				try(fmt.Sprint(name, " flipped at ", at), func(files vfs.FS) { flip(t, files, testStore+name, at) })
			}
			for at := 0.98; at < 1 && holdsRows(name); at += 0.0004 { // its index, filter and footer
				try(fmt.Sprint(name, " flipped at ", at), func(files vfs.FS) { flip(t, files, testStore+name, at) })
			}
		}
		if t.Log(outcomes); outcomes["cut"] == 0 || outcomes["partly readable"] == 0 {
			t.Error("nothing was salvaged")
		}
	})
}

func TestDamagedLogHidesTheLogsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		must(t, put(d, "first", nil))
		older := newestLog(t, files)
		for newestLog(t, files) == older {
			commit(t, d, "damaged", noise(50_000)) // takes no number, so the count of syncs cannot miss it
			must(t, d.DB.log.SyncAll())
			synctest.Wait()
		}
		must(t, put(d, "later", nil))

		image := powerCut(files)
		flip(t, image, older, 0.5)
		remains, err := openRemains(image, testStore)
		must(t, err)
		defer remains.Close()
		if remains.Cut == nil || remains.Syncs != 2 {
			t.Fatalf("it ends at sync %d, want 2; cut: %v", remains.Syncs, remains.Cut)
		}
	})
}

func TestStoreWithoutItsManifestIsCondemnedWithAllItsTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := filledUnder(t, string([]byte{KindPartition}))
		must(t, mustOpen(t, files).Close()) // so that the log holds no sync to miss the others
		withRows := func() map[string]string {
			all := contents(t, files, testStore, "")
			maps.DeleteFunc(all, func(name, _ string) bool { return !holdsRows(name) })
			return all
		}
		tables := withRows()
		for name := range contents(t, files, testStore, "") {
			if strings.HasPrefix(name, "marker.manifest") || strings.HasPrefix(name, "MANIFEST-") {
				must(t, files.Remove(testStore+name))
			}
		}
		// Reading the store's own rows takes a moment, as it does on a real disk.
		if _, err := tryOpen(inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpStat && strings.Contains(op.Path, clusterPrefix) {
				synctest.Wait()
			}
			return nil
		})), "n1"); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("it opens with %v", err)
		}
		if left := withRows(); !maps.Equal(left, tables) {
			t.Fatalf("%d of its %d tables are left", len(left), len(tables))
		}
	})
}
