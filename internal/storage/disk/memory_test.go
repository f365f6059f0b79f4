package disk

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestMemoryDoesNotFollowWhatIsStored(t *testing.T) {
	const rows, rowBytes = 24 << 10, 1 << 10
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS = vfs.NewMem()
	open := func() *Disk {
		d, err := Open(e, "/data", "n", WithMemory(256<<20))
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	key := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte{0xf0}, uint32(i)) }
	d := open()
	for i := range rows {
		commit(t, d, string(key(i)), make([]byte, rowBytes))
	}
	if err := d.Close(); err != nil {
		t.Fatal(err)
	}

	d = open()
	defer d.Close()
	if total := d.DB.recent.Sizes().Total; total > 1<<20 {
		t.Errorf("the replay left %d bytes of write buffers", total)
	}
	cachedByReadingAll := func() int64 {
		for i := range rows {
			found := false
			if err := d.get(key(i), func([]byte) error { found = true; return nil }); err != nil || !found {
				t.Fatalf("row %d is lost: %v", i, err)
			}
		}
		return d.db.Metrics().BlockCache.Size
	}
	cachedByReadingAll()
	restore := d.ShrinkCache()
	if size := cachedByReadingAll(); size > 2*restingCache {
		t.Errorf("the shrunken cache holds %d bytes", size)
	}
	restore()
	if size := cachedByReadingAll(); size < rows*rowBytes/2 {
		t.Errorf("the restored cache holds only %d bytes", size)
	}
}
