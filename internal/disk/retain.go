package disk

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retainer puts off the removal of files until the store is known to be sound.
//
// As it opens, Pebble deletes every table that its manifest does not name. If the manifest
// is damaged or missing, that is most of the data, and we find out only afterwards.
type retainer struct {
	vfs.FS

	mu       sync.Mutex
	released bool
	doomed   []string
}

func (r *retainer) Remove(path string) error {
	name := r.PathBase(path)
	holdsData := strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "MANIFEST-")
	r.mu.Lock()
	retain := holdsData && !r.released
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
