package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifests lists the files of a store that say which tables it has.
func manifests(t *testing.T, files vfs.FS) (paths []string) {
	for name := range contents(t, files, testStore, "") {
		if strings.HasPrefix(name, "MANIFEST-") {
			paths = append(paths, testStore+name)
		}
	}
	return paths
}

func TestDamageToOneManifestFileCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := filled(t)
		try := func(what string, damage func(vfs.FS)) {
			files := powerCut(image)
			damage(files)
			remains, err := openRemains(files, testStore)
			if err != nil {
				t.Fatalf("%s: nothing can be salvaged: %v", what, err)
			}
			if remains.Close(); remains.Syncs != storedRows+1 {
				t.Errorf("%s: salvage finds %d syncs", what, remains.Syncs)
			}
			d := mustOpen(t, files)
			defer d.Close()
			for i := range storedRows {
				if !has(d, fmt.Sprintf("row %02d", i)) {
					t.Errorf("%s: row %d is lost", what, i)
				}
			}
		}
		for _, path := range manifests(t, image) {
			try(path+" removed", func(files vfs.FS) { must(t, files.Remove(path)) })
			// As a power cut may leave the sector that was being added to.
			try(path+" blank", func(files vfs.FS) { overwrite(t, files, path, 0, make([]byte, 4096)) })
			for at := 0.0; at < 1; at += 1.0 / 8 {
				try(fmt.Sprint(path, " flipped at ", at), func(files vfs.FS) { flip(t, files, path, at) })
			}
		}
	})
}

// The manifest holds each table's last key. One made of multiples of the CRC's
// polynomial has the same CRC with a sector of zeros in it, as a torn write leaves.
func TestTornManifestCannotBeMadeToPassItsChecksum(t *testing.T) {
	polynomial := binary.LittleEndian.AppendUint64(nil, crc32.Castagnoli<<1|1)
	for shift := range len(polynomial) {
		synctest.Test(t, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			d := mustOpen(t, files)
			defer d.Close()
			enrol(t, d)
			key := "~" + string(bytes.Repeat(polynomial, sector/2)[shift:])
			must(t, put(d, key, nil))
			checkpoint(t, d)
			image := powerCut(files)
			for _, path := range manifests(t, image) {
				if at := bytes.LastIndex(readFile(t, image, path), []byte(key)); at >= 0 && !strings.Contains(path, ".") {
					overwrite(t, image, path, (at/sector+1)*sector, make([]byte, sector))
				}
			}
			crashed := mustOpen(t, image)
			defer crashed.Close()
			if !has(crashed, key) {
				t.Error("the row is lost, and nothing says so")
			}
		})
	}
}

// With both files damaged the store may be lost, and its replicas rebuild it. But it must never pass for whole without a row.
func TestDamageToBothManifestFilesIsNeverSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := filled(t)
		paths := manifests(t, image)
		slices.Sort(paths)
		damages := map[string]func(vfs.FS, string){
			"removed": func(files vfs.FS, path string) { must(t, files.Remove(path)) },
		}
		for at := 0.0; at < 1; at += 1.0 / 5 {
			damages[fmt.Sprint("flipped at ", at)] = func(files vfs.FS, path string) { flip(t, files, path, at) }
			damages[fmt.Sprint("blank from ", at)] = func(files vfs.FS, path string) {
				size := len(readFile(t, files, path))
				from := int(at * float64(size))
				overwrite(t, files, path, from, make([]byte, size-from))
			}
		}
		opened, refused := 0, 0
		for first, toManifest := range damages {
			for second, toCopy := range damages {
				files := powerCut(image)
				toManifest(files, paths[len(paths)-2])
				toCopy(files, paths[len(paths)-1])
				d, err := tryOpen(files, "n1")
				if err != nil {
					if refused++; !errors.Is(err, ErrCorrupt) {
						t.Errorf("manifest %s, copy %s: %v", first, second, err)
					}
					continue
				}
				opened++
				for i := range storedRows {
					if !has(d, fmt.Sprintf("row %02d", i)) {
						t.Errorf("manifest %s, copy %s: row %d is lost, and nothing says so", first, second, i)
					}
				}
				d.Close()
			}
		}
		t.Logf("%d opened whole, and %d were refused", opened, refused)
	})
}
