package memdisk

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// On a bare MemFS this hangs.
func TestPowerMayFailDuringALinkOrALock(t *testing.T) {
	const times = 20_000
	files := vfs.NewCrashableMem()
	var cuts sync.WaitGroup
	defer cuts.Wait()
	cuts.Go(func() {
		for range times {
			CrashClone(files, vfs.CrashCloneCfg{})
		}
	})
	node := Mount(files)
	for range times {
		lock, err := node.Lock("lock")
		if err == nil {
			err = errors.Join(node.Link("lock", "link"), node.Remove("link"), lock.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
