package disk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestFiles are Pebble's lists of its tables.
type manifestFiles struct {
	db      *pebble.DB
	current *atomic.Uint64 // the number of the latest that is in force
	scratch *scratch
	files   vfs.FS
	dir     string
}

// renew leaves no manifest from before the call. A manifest has the first and last key of every
// table that it has known, and a key may be what a user wants erased.
//
// Pebble has no call for this. It begins a new manifest once the old one is large, and has recorded
// more changes than there are tables. So tables that hold no row are added and removed until it does.
func (m manifestFiles) renew(ctx context.Context) error {
	for old, count := m.current.Load(), 8; m.current.Load() == old; count = min(2*count, 512) {
		paths := make([]string, count)
		for i := range paths {
			path, table, err := m.scratch.create(flushing)
			if err != nil {
				return err
			}
			key := append(binary.BigEndian.AppendUint16([]byte{kindNothing, 0}, uint16(i)), make([]byte, manifestBytes/2/count)...)
			if err := errors.Join(table.Delete(key), table.Close(), ctx.Err()); err != nil {
				return err
			}
			paths[i] = path
		}
		if err := m.db.Ingest(ctx, paths); err != nil {
			return err
		}
		if err := m.db.Excise(ctx, pebble.KeyRange{Start: []byte{kindNothing, 0}, End: []byte{kindNothing, 1}}); err != nil {
			return err
		}
	}
	present := m.current.Load()
	names, err := m.files.List(m.dir)
	for _, name := range names {
		var number uint64
		if n, _ := fmt.Sscanf(name, "MANIFEST-%d", &number); n == 1 && number < present {
			err = errors.Join(err, m.files.Remove(m.files.PathJoin(m.dir, name)))
		}
	}
	return err
}
