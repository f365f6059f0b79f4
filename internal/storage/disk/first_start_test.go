package disk

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// earlierFolder is one that the release with folder format 2 wrote, without the files whose names begin so.
func earlierFolder(t *testing.T, without ...string) *vfs.MemFS {
	archive, err := zip.OpenReader("../../../test/golden/testdata/folder-v2.zip")
	must(t, err)
	defer archive.Close()
	files := vfs.NewCrashableMem()
	f := &folder{}
	f.env.FS = files
	must(t, f.makeDir(path.Clean(testStore)))
	for _, packed := range archive.File {
		if len(without) > 0 && strings.HasPrefix(path.Base(packed.Name), without[0]) {
			continue
		}
		data, err := fs.ReadFile(archive, packed.Name)
		must(t, err)
		dir, name := path.Split(testDir + strings.TrimPrefix(packed.Name, "data"))
		must(t, f.createFile(dir, name, string(data)))
	}
	return files
}

// rowsAtStart starts on the files, and returns all rows but those that say where the log and the runs are.
func rowsAtStart(t *testing.T, files vfs.FS) map[string]string {
	d := mustOpen(t, files)
	defer d.Close()
	it, err := d.DB.NewIter(Span{Start: []byte{KindDisk}})
	must(t, err)
	defer it.Close()
	rows := map[string]string{}
	for ok := it.First(); ok; ok = it.Next() {
		if !bytes.Equal(it.Key(), replayKey) {
			value, err := it.Value()
			must(t, err)
			rows[string(it.Key())] = string(value)
		}
	}
	return rows
}

// The disk is full from some change of a start on, or never, and the power may fail at any change.
func TestFirstStartSurvivesAFullDiskAndAPowerCut(t *testing.T) {
	for name, folder := range map[string]func(*testing.T) *vfs.MemFS{
		"empty":                  func(*testing.T) *vfs.MemFS { return vfs.NewCrashableMem() },
		"format 2":               func(t *testing.T) *vfs.MemFS { return earlierFolder(t) },
		"format 2 and no marker": func(t *testing.T) *vfs.MemFS { return earlierFolder(t, manifestMarker) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				sound, random := folder(t), rand.New(rand.NewPCG(1, 2))
				want := rowsAtStart(t, powerCut(sound))
				for room, full := 0, true; full; room++ {
					var images []*vfs.MemFS
					images, full = startWithRoom(t, powerCut(sound), room, random)
					for i, image := range images {
						if got := rowsAtStart(t, image); !maps.Equal(got, want) {
							t.Fatalf("with room for %d changes and power cut %d, it has %d rows for %d", room, i, len(got), len(want))
						}
					}
				}
			})
		})
	}
}

// startWithRoom returns the files as the start leaves them, and as power cuts would after the last change that had room.
func startWithRoom(t *testing.T, files *vfs.MemFS, room int, random *rand.Rand) (images []*vfs.MemFS, full bool) {
	var mu sync.Mutex
	d, err := tryOpen(inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		takesRoom := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileSync
		if op.Kind == errorfs.OpRemove && room <= 0 || takesRoom && room == 0 && !full {
			images = append(images, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		if takesRoom && room == 0 && (!full || op.Kind != errorfs.OpFileSync) {
			full = true
			return syscall.ENOSPC
		} else if takesRoom && room > 0 {
			room--
		}
		return nil
	})), "n1")
	if err == nil {
		_ = d.Close()
	} else if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	return append(images, files), full
}
