//go:build openbugs

package replication_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Copies of three machines run on another network with the same addresses. One is then put in its original's
// place without a restart, so no witness is asked about it. The two other originals are sound, and must go on.
func TestBugRunningCopyAtTheSameAddress(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("before"))
		var originals []*vfs.MemFS
		for _, n := range w.Nodes {
			n.Crash()
			originals = append(originals, memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{}))
		}
		for _, n := range w.Nodes {
			n.Reboot()
		}
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("staging"))
		time.Sleep(time.Second)
		for _, n := range w.Nodes {
			n.Crash()
		}
		for i, n := range w.Nodes[:2] {
			n.FS = originals[i]
			n.Restart()
		}
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("real"))

		w.Nodes[2].Restart()
		time.Sleep(15 * time.Second)
		for _, n := range w.Nodes[:2] {
			if err := n.Disk.Err(); err != nil {
				t.Errorf("an original has given up its disk: %v", err)
			}
		}
	})
}
