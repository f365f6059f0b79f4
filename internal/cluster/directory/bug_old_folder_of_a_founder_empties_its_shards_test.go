package directory

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memdisk"
)

// The folder is from after an init that was refused. Nothing in it shows that its node has served since.
func TestBugOldFolderOfAFounderEmptiesItsShards(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		first, n := c.nodes[0], c.nodes[2]
		time.Sleep(5 * time.Second)
		c.must(n.reserve(c.Context(), 7))
		c.must(n.release(c.Context(), 7))
		old := memdisk.CrashClone(n.fs, vfs.CrashCloneCfg{})
		c.must(first.Init(c.Context(), api.Init{Nodes: 3, Shards: 6, Replicas: 1}))
		c.awaitWhole(time.Minute)
		c.mark()
		n.kill()
		n.fs = old
		n.start()
		time.Sleep(time.Minute)
		for _, s := range first.Table().Shards {
			if s.Epoch > 0 {
				t.Errorf("shard %d has been recovered without an operator", s.ID)
			}
		}
	})
}
