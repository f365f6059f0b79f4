package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// One survivor's disk is slow, and always in the middle of a sync. It may be first in line or second.
func TestBugSlowDiskOutlastsAFailover(t *testing.T) {
	for _, sync := range []time.Duration{700 * time.Millisecond, 1400 * time.Millisecond, 1900 * time.Millisecond} {
		for _, slow := range []int{1, 2} {
			for _, turns := range []int{20, 23, 26} {
				t.Run(fmt.Sprintf("%v on node %d after %d turns", sync, slow, turns), func(t *testing.T) {
					inWorld(t, three, func(t *testing.T, w *world) {
						old := w.Nodes[0]
						l := w.Prefer(old, rig.Shard)
						before := statusOf(old, rig.Shard).Term
						w.Nodes[slow].DelaySyncs(sync)
						for range turns {
							time.Sleep(200 * time.Millisecond)
							w.set(l, 1, []byte("turn"))
						}
						old.Crash()
						began := time.Now()
						leader, _ := w.Leader(rig.Shard)
						if elections, took := statusOf(leader, rig.Shard).Term-before, time.Since(began); elections != 1 || took > 3*sync+time.Second {
							t.Errorf("the failover took %v, and %d elections", took, elections)
						}
					})
				})
			}
		}
	}
}
