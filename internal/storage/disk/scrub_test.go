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
