package disk

import (
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const formatMarker = "marker.format-version."

// withMarkers makes up for Pebble's two markers, if a store that has enrolled has lost them. They are
// empty files, which a careless copy leaves out, and their names say nothing that we cannot work out.
//
// The newest manifest that holds anything will do, even if a crash came before it was named: it is first
// written whole, after the tables that it names. If it is not the newest that there was, a start finds
// that the log does not reach back to it, or that tables are gone.
type withMarkers struct{ vfs.FS }

func (w withMarkers) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	has := func(prefix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	}
	if err != nil || !has(clusterPrefix) {
		return names, err
	}
	if !has(formatMarker) {
		names = append(names, formatMarker+"000000."+storeFormat.String())
	}
	if has(manifestMarker) {
		return names, nil
	}
	manifest, err := w.newestManifest(dir, names)
	if manifest != "" {
		names = append(names, manifestMarker+"000000."+manifest)
	}
	return names, err
}

func (w withMarkers) newestManifest(dir string, names []string) (newest string, _ error) {
	for _, name := range names {
		name = strings.TrimSuffix(name, copySuffix)
		if !strings.HasPrefix(name, "MANIFEST-") || len(name) < len(newest) || len(name) == len(newest) && name <= newest {
			continue
		}
		f, err := w.Open(w.PathJoin(dir, name))
		if IsDamage(err) {
			continue
		} else if err != nil {
			return "", err
		}
		n, _ := io.CopyN(io.Discard, f, 1) // it is in memory
		if _ = f.Close(); n > 0 {
			newest = name
		}
	}
	return newest, nil
}

func (w withMarkers) Unwrap() vfs.FS { return w.FS }
