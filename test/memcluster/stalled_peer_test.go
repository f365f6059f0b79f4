package memcluster_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestAStalledPeerHoldsUpNoRebootIfDisksAreNeverRestored(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"disks_never_restored": true`)
		rebooted, stalled := c.Nodes[:2], c.Nodes[2]
		var hangs atomic.Bool
		defer hangs.Store(false)
		c.Must(stalled.Stop())
		stalled.Tune = func(e *env.Env) {
			e.FS = errorfs.Wrap(e.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				for hangs.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			}))
		}
		stalled.Start()
		time.Sleep(15 * time.Second)
		hangs.Store(true)
		twinsPay(t, c, rebooted[0], 1, "beside the stall")
		for _, n := range rebooted {
			n.PowerOff()
		}
		for _, n := range rebooted {
			n.Start()
		}
		time.Sleep(15 * time.Second)
		if paid, ok := twinsPaid(c, rebooted[0], 1); !ok || paid != 1 {
			t.Errorf("a read shows %d of 1 cent (answered: %v)", paid, ok)
		}
	})
}
