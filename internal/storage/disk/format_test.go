package disk

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An earlier program refuses any folder that names a format other than its own.
func TestAnEarlierFormatIsUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, d.Close())
		const name = testDir + "/store-v4"
		must(t, files.Remove(name))

		again := mustOpen(t, files)
		defer again.Close()
		if _, err := files.Stat(name); err != nil || again.Node() != d.Node() {
			t.Errorf("after the upgrade, node %v is %v, and its folder holds:\n%v", d.Node(), again.Node(), files)
		}
	})
}
