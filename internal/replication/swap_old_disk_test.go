package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A write follows the entry that begins a swap, or the one that ends it. Some replicas miss the write or that entry too,
// and none hears of a commit. Then the leader's disk goes back to before the swap.
func TestOldDiskAtEitherEndOfASwap(t *testing.T) {
	for _, ending := range []bool{false, true} {
		for _, hasChange := range []bool{false, true} {
			for _, missing := range [][]int{{0}, {2}, {3}, {0, 2}, {0, 3}, {2, 3}} {
				t.Run(fmt.Sprint(ending, hasChange, missing), func(t *testing.T) {
					var gagged gags
					inWorld(t, gagged.on(threeAndSpare), func(t *testing.T, w *world) {
						out, leader, third, in := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3]
						l := w.Prefer(leader, rig.Shard)
						step := func() { l.Reshape(rig.IDs(leader, third, in), replication.Swap{In: in.ID, Out: out.ID}) }
						gag := func() {
							for _, i := range missing {
								gagged.add(leader, w.Nodes[i])
							}
						}
						step()
						time.Sleep(5 * time.Second)
						before := copyOfDisk(leader)
						if ending {
							step()
							time.Sleep(time.Second)
						}
						if l.Descriptor().Swapping() != ending {
							t.Fatalf("the group is at %+v", l.Descriptor())
						}
						w.Net.Degrade(ips(out, third, in), ips(leader), memnet.Conditions{Delay: 50 * time.Millisecond})
						if !hasChange {
							gag()
						}
						step()
						time.Sleep(5 * time.Millisecond)
						gag()
						time.AfterFunc(30*time.Millisecond, func() { gagged.add(leader, out, third, in) })
						w.trySet(l, 1, []byte("after the change"))
						w.goBack(leader, before, &gagged)
						w.lostNothing()
					})
				})
			}
		}
	}
}
