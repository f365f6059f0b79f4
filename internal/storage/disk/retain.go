package disk

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// retainer puts off the removal of files until the store is known to be sound.
//
// As it opens, Pebble deletes every table that its manifest does not name. If the manifest
// is damaged or missing, that is most of the data, and we find out only afterwards.
//
// So until then a start only adds files, and one that fails can be taken back: see [retainer.undo].
type retainer struct {
	vfs.FS
	found    []string // the store's files before the start
	surveyed bool     // those are known

	mu       sync.Mutex
	released bool
	doomed   []string
}

// manifestMarker starts the name of a file that names a manifest. The latest of them counts.
const manifestMarker = "marker.manifest."

func holdsRows(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, runs.Suffix)
}

func holdsData(name string) bool {
	return holdsRows(name) || strings.HasSuffix(name, ".log") ||
		strings.HasPrefix(name, "MANIFEST-") || strings.HasPrefix(name, manifestMarker)
}

// survey notes what the store holds before the start.
func (r *retainer) survey(store string) (err error) {
	r.found, err = r.List(store)
	r.surveyed = err == nil
	return err
}

// undo removes what a failed start has added to the store, which must be closed. The old manifest and
// log then say all that they did, and the start has promised nothing to anybody. Otherwise each
// attempt would keep its flushes, and on a full disk would use up the room that the next one needs.
func (r *retainer) undo(f *folder) error {
	if !r.surveyed {
		return nil // the start has added nothing, and every file would look new
	}
	unfinished, err := r.List(f.scratch)
	for _, name := range unfinished {
		err = errors.Join(err, r.FS.Remove(r.PathJoin(f.scratch, name)))
	}
	if err != nil {
		return err
	}
	names, err := r.List(f.store)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(r.found, func(name string) bool { return holdsData(name) && !slices.Contains(names, name) }) {
		return nil // a segment was recycled, so there is no way back
	}
	var markers, manifests, others []string
	for _, name := range names {
		switch {
		case !holdsData(name) || slices.Contains(r.found, name):
		case strings.HasPrefix(name, manifestMarker):
			markers = append(markers, name)
		case strings.HasPrefix(name, "MANIFEST-"):
			manifests = append(manifests, name)
		default:
			others = append(others, name)
		}
	}
	// No crash may leave a marker without its manifest, nor a manifest without its tables: see [withMarkers].
	for _, batch := range [][]string{markers, manifests, others} {
		for _, name := range batch {
			if err := r.FS.Remove(r.PathJoin(f.store, name)); err != nil {
				return err
			}
		}
		if err := f.syncDir(f.store); err != nil {
			return err
		}
	}
	return nil
}

func (r *retainer) Remove(path string) error {
	r.mu.Lock()
	retain := holdsData(r.PathBase(path)) && !r.released
	if retain {
		r.doomed = append(r.doomed, path)
	}
	r.mu.Unlock()
	if retain {
		return nil
	}
	return r.FS.Remove(path)
}

// release makes the removals that were put off, and lets later ones through.
func (r *retainer) release() {
	r.mu.Lock()
	doomed := r.doomed
	r.released, r.doomed = true, nil
	r.mu.Unlock()
	for _, path := range doomed {
		_ = r.FS.Remove(path) // it is only litter, and the next start tries again
	}
}

func (r *retainer) Unwrap() vfs.FS { return r.FS }
