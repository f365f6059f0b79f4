package disk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// renewManifest leaves no manifest from before the call. A manifest has the first and last key of every
// table that it has known, and a key may be what a user wants erased.
//
// Pebble has no call for this. It begins a new manifest once the old one is large, and has recorded
// more changes than there are tables. So tables that hold no row are added and removed until it does.
func (d *Disk) renewManifest(ctx context.Context) error {
	for old, count := d.manifest.Load(), 8; d.manifest.Load() == old; count = min(2*count, 512) {
		paths := make([]string, count)
		for i := range paths {
			path, table, err := d.scratch.create(flushing)
			if err != nil {
				return err
			}
			key := append(binary.BigEndian.AppendUint16([]byte{kindNothing, 0}, uint16(i)), make([]byte, manifestBytes/2/count)...)
			if err := errors.Join(table.Delete(key), table.Close(), ctx.Err()); err != nil {
				return err
			}
			paths[i] = path
		}
		if err := d.db.Ingest(ctx, paths); err != nil {
			return err
		}
		if err := d.db.Excise(ctx, pebble.KeyRange{Start: []byte{kindNothing, 0}, End: []byte{kindNothing, 1}}); err != nil {
			return err
		}
	}
	present := d.manifest.Load()
	names, err := d.guard.List(d.folder.store)
	for _, name := range names {
		var number uint64
		if n, _ := fmt.Sscanf(name, "MANIFEST-%d", &number); n == 1 && number < present {
			err = errors.Join(err, d.guard.Remove(d.guard.PathJoin(d.folder.store, name)))
		}
	}
	return err
}
