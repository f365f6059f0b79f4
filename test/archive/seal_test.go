package archive_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// A promotion that has read the archive, and then lost its mount, is at a folder that lacks the mark.
func TestASealIsWrittenOnlyWhereTheMarkIs(t *testing.T) {
	beneath := t.TempDir()
	tell(t, nil, func(s *story) {
		s.start()
		var unmounted atomic.Bool
		w := s.standby(1, 0, func(n *memcluster.Node) {
			open := n.Config.OpenStore
			n.Config.OpenStore = func(place string) (objects.Store, error) {
				if unmounted.Load() {
					return objects.Folder(beneath), nil
				}
				return open(place)
			}
		})
		s.killPrimary()
		ctx, records := s.t.Context(), filesIn(s, s.bucket, "records/")
		for _, name := range records {
			s.Must(objects.Folder(beneath).Put(ctx, name, must.Get(s.bucket.Get(ctx, name, 1<<20))))
		}

		unmounted.Store(true)
		w.want(http.StatusServiceUnavailable, "the place has been emptied", http.MethodPost, promotePath, "", isDown)
		left := filesIn(s, objects.Folder(beneath), "records/")
		if _, err := os.Stat(filepath.Join(beneath, "pins")); err == nil || len(left) != len(records) {
			s.t.Errorf("beneath the mount are a pin, or %d records in place of %d", len(left), len(records))
		}
		unmounted.Store(false)
		w.promote(isDown)
	})
}

func filesIn(s *story, store objects.Store, dir string) (files []string) {
	for _, name := range must.Get(store.List(s.t.Context(), dir)) {
		if strings.HasSuffix(name, "/") {
			files = append(files, filesIn(s, store, dir+name)...)
		} else {
			files = append(files, dir+name)
		}
	}
	return files
}
