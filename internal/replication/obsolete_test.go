package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The nodes that a recovery gave up were only cut off, and are a majority of the old group. All are of one
// history here, as after a recovery by a release that had none, so the transport does not keep them apart.
func TestReplicasFromBeforeARecoveryElectNoLeader(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 3, Replicas: 3}, func(t *testing.T, w *world) {
		keeper, givenUp := w.Nodes[0], w.Nodes[1:]
		w.set(w.Prefer(givenUp[0], rig.Shard), 1, []byte("before"))
		w.converge(w.Nodes...)
		w.Net.Cut(ips(keeper), ips(givenUp...))
		const epoch = 1
		w.Must(keeper.Store.Recover(rig.Shard, ident.Range{End: ident.Slices}, 10, epoch))
		time.Sleep(10 * time.Second)
		if givenUp[0].Lead(rig.Shard) == nil && givenUp[1].Lead(rig.Shard) == nil {
			t.Fatal("the old group has no leader even before it hears of the recovery")
		}

		for _, n := range w.Nodes {
			n.Store.StopObsolete(func(d replication.Descriptor) bool { return d.Epoch < epoch })
		}
		for second := range 30 {
			time.Sleep(time.Second)
			for _, n := range givenUp {
				if n.Lead(rig.Shard) != nil {
					t.Fatalf("%s leads the old group %d s after it heard of the recovery", n.IP, second+1)
				}
			}
		}
		l := keeper.Lead(rig.Shard)
		if l == nil {
			t.Fatal("the recovered group has stopped too")
		}
		w.set(l, 2, []byte("after"))
	})
}
