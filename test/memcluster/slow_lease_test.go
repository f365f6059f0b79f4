package memcluster_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestASlowNodeKeepsItsLeaseThroughJoins(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		var lags atomic.Bool
		defer lags.Store(false)
		c.Add()
		c.Add()
		slow := c.Add()
		slow.Tune = func(e *env.Env) {
			e.FS = errorfs.Wrap(e.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if lags.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					time.Sleep(5 * time.Second)
				}
				return nil
			}))
		}
		c.Found(3)
		lags.Store(true)
		for _, tenths := range []int{400, 5, 10, 400} { // some join while the last roster is being synced
			c.Add().Start()
			for range tenths {
				time.Sleep(100 * time.Millisecond)
				if _, why := slow.Get("/readyz"); strings.Contains(why, "minority") {
					t.Fatalf("with %d nodes: %s", len(c.Nodes), why)
				}
			}
		}
	})
}
