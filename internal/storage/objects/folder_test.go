package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestDeleteKeepsALinkedFolder(t *testing.T) {
	place := t.TempDir()
	must.Do(t, os.Symlink(t.TempDir(), filepath.Join(place, "bases")))
	store := Folder(place)
	for _, name := range []string{"bases/old/file", "bases/new/file"} {
		must.Do(t, store.Put(t.Context(), name, []byte("rows")))
	}
	must.Do(t, store.Delete(t.Context(), "bases/old/file"))
	if names, err := store.List(t.Context(), "bases/"); fmt.Sprint(names) != "[new/]" {
		t.Errorf("the bases are %v, %v", names, err)
	}
}

func TestNoRequestIsMadeInAFolderWithoutItsMark(t *testing.T) {
	place, unmarked, ctx := filepath.Join(t.TempDir(), "mount"), errors.New("no mark"), t.Context()
	must.Do(t, Folder(place).Put(ctx, "marks/ours", nil))
	store := OnlyWith(Folder(place), "marks/ours", unmarked)
	must.Do(t, store.Put(ctx, "segments/1", []byte("log")))
	must.Do(t, os.Rename(place, place+"-away"))
	for _, left := range []string{"nothing", "a bare mount point"} {
		_, got := store.Get(ctx, "segments/1", 10)
		_, listed := store.List(ctx, "segments/")
		for request, err := range map[string]error{
			"Get": got, "List": listed, "Delete": store.Delete(ctx, "segments/1"),
			"Put": store.Put(ctx, "segments/2", nil), "Create": store.Create(ctx, "records/1", nil),
		} {
			if !errors.Is(err, unmarked) {
				t.Errorf("with %s left, %s ended with %v", left, request, err)
			}
		}
		if entries, _ := os.ReadDir(place); len(entries) > 0 {
			t.Errorf("with %s left, it has made %v", left, entries)
		}
		must.Do(t, os.MkdirAll(place, 0o700))
	}
}

// A pipe without a writer hangs its reader as a lost share does.
func TestARequestToAFolderThatHangsEndsWithItsContext(t *testing.T) {
	place := t.TempDir()
	must.Do(t, syscall.Mkfifo(filepath.Join(place, "hung"), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := Folder(place).Get(ctx, "hung", 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it ended with %v", err)
	}
	must.Do(t, must.Get(os.OpenFile(filepath.Join(place, "hung"), os.O_RDWR, 0)).Close())
}

func TestWhatRootWritesBelongsToTheFoldersOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const owner = 4321
	place := t.TempDir()
	must.Do(t, os.Chown(place, owner, owner))
	must.Do(t, Folder(place).Put(t.Context(), "pruned/deep/note", nil))
	for _, name := range []string{"pruned", "pruned/deep", "pruned/deep/note"} {
		if uid := must.Get(os.Stat(filepath.Join(place, name))).Sys().(*syscall.Stat_t).Uid; uid != owner {
			t.Errorf("%s belongs to %d", name, uid)
		}
	}
}

func TestWithoutHardLinksANameHasOneWholeFileOrNone(t *testing.T) {
	place := t.TempDir()
	store := Folder(place).(folder)
	create := func(name, text string) error {
		return store.write(t.Context(), name, []byte(text), func(in dir, from, to string) error {
			return renameIfFree(in, from, to, func(string, string) error { return errors.ErrUnsupported })
		})
	}
	// A writer has died in the gate.
	must.Do(t, store.Put(t.Context(), ".naming-record/.unfinished-dead", []byte("dead")))
	must.Do(t, create("record", "first"))
	if err := create("record", "second"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second ended with %v", err)
	}
	if names := must.Get(store.List(t.Context(), "")); fmt.Sprint(names) != "[record]" {
		t.Errorf("the folder has %v", names)
	}

	for round := range 50 {
		name := fmt.Sprint("raced/", round)
		var racing sync.WaitGroup
		won := make([]bool, 4)
		for writer := range won {
			racing.Go(func() {
				for err := create(name, fmt.Sprint(writer)); !errors.Is(err, fs.ErrExist); {
					if won[writer] = err == nil; won[writer] {
						return
					}
					err = create(name, fmt.Sprint(writer))
				}
			})
		}
		racing.Wait()
		has := string(must.Get(store.Get(t.Context(), name, 10)))
		for writer := range won {
			if won[writer] != (has == fmt.Sprint(writer)) {
				t.Fatalf("%s has %q, and the winners are %v", name, has, won)
			}
		}
	}
}
