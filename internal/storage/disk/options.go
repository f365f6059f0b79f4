package disk

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// withoutOptions shows Pebble its OPTIONS file as empty. Pebble writes that anew at each start,
// without a checksum, and reads the last one only to see that we have not changed our comparer,
// merger or log folder. The folder's format covers those, so damage to the file must cost nothing.
type withoutOptions struct{ vfs.FS }

func (w withoutOptions) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(w.PathBase(path), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	return w.FS.Open(path, options...)
}

func (w withoutOptions) Unwrap() vfs.FS { return w.FS }
