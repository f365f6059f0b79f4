package disk

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// A start removes no file until it has succeeded (see [retainer]), and to succeed it must write. On a disk that is too
// full for that, the store is first checked without a write. The files that it does not need are then removed,
// and a second start frees each segment of the log as soon as it has replayed it. A segment has room for most
// rows twice, once in their entry, so it gives back more than their flush takes.

// removeLitter reports whether the store is sound. If not, it removes nothing.
func removeLitter(f *folder, name string) (sound bool) {
	files := f.env.FS
	r, err := openRemains(files, f.store)
	if err != nil {
		return false
	}
	defer r.Close()
	var start replayStart
	if r.Cut != nil || r.Node == 0 || r.belongsTo(name) != nil || get(r.rows.tree, replayKey, start.decode) != nil {
		return false
	}
	needed, err := r.Tables()
	if err != nil {
		return false
	}
	for table := range needed {
		if !exists(files, files.PathJoin(f.store, table)) {
			return false
		}
	}
	// A process that was killed may not have synced its manifest, and an earlier state of that needs other files.
	names, err := files.List(f.store)
	if err != nil || syncManifests(f, names) != nil {
		return false
	}
	for _, name := range names {
		if _, ok := needed[name]; !ok && holdsRows(name) {
			_ = files.Remove(files.PathJoin(f.store, name)) // the start shows whether enough has gone
		}
	}
	return wal.Tidy(r.rows.segments, start.from) == nil
}

func syncManifests(f *folder, names []string) error {
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			file, err := f.env.FS.OpenReadWrite(f.env.FS.PathJoin(f.store, name), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			} else if err := errors.Join(file.Sync(), file.Close()); err != nil {
				return err
			}
		}
	}
	return f.syncDir(f.store)
}

// freeReplayed makes a checkpoint at the start of a segment, in the middle of a replay, and removes the earlier ones.
func (d *Disk) freeReplayed(segment uint64) error {
	d.checkpoints.advance(wal.Position{Segment: segment})
	if err := d.flusher.flush(); err != nil {
		return err
	}
	d.retainer.release()
	return wal.RemoveBefore(d.DB.segments, segment)
}
