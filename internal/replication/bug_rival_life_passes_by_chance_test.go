package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Three machines and their copies begin the same boot, and each side commits a write of its own. One copy is then moved
// among the originals while it runs. As their numbers were drawn, none of the three is behind a mark. They must not go on together.
func TestBugRivalLifeGoesOnRunning(t *testing.T) {
	withAndWithoutBackstops(t, three, func(t *testing.T, w *world) {
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("before"))
		var originals []*vfs.MemFS
		for i, n := range w.Nodes {
			n.Crash()
			lower, higher := w.rivals(n)
			if i == 2 {
				lower, higher = higher, lower
			}
			n.FS, originals = lower, append(originals, higher)
		}
		live := func(value string) {
			for _, n := range w.Nodes {
				n.Restart()
			}
			w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			for _, n := range w.Nodes {
				n.Crash()
			}
		}
		live("staging")
		moved := w.Nodes[2].FS
		for i, n := range w.Nodes {
			n.FS = originals[i]
		}
		live("real")
		w.Nodes[2].FS = moved
		for _, n := range w.Nodes {
			n.Restart()
		}
		time.Sleep(15 * time.Second)

		stopped := func(n *rig.Node) bool { return errors.Is(n.Disk.Err(), disk.ErrStale) }
		for _, n := range w.Nodes[:2] {
			if !stopped(n) && !stopped(w.Nodes[2]) { // even if Raft has since made their rows the same
				t.Errorf("an original goes on with %q, and the copy with %q", w.rows(n), w.rows(w.Nodes[2]))
			}
		}
	})
}

// rivals returns two copies of a crashed node's disk, which have each begun the next boot.
func (w *world) rivals(n *rig.Node) (lower, higher *vfs.MemFS) {
	boot := func(seed uint64) (*vfs.MemFS, uint64) {
		files, e := memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{}), env.System(n.Env.Log)
		e.FS, e.Rand = memdisk.Mount(files), env.Seeded(seed, 0)
		d, err := disk.Open(e, "/data", n.IP, disk.WithMemory(4<<20))
		w.Must(err)
		d.TrustUnproven()
		b := d.DB.NewBatch()
		w.Must(errors.Join(d.Sync(b), b.Close(), d.Close()))
		return files, d.Syncs()
	}
	first, a := boot(1)
	second, b := boot(2)
	if a > b {
		return second, first
	}
	return first, second
}
