package replication_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

var threeAndSpare = rig.Config{Nodes: 4, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 64 << 10 }}

// beginSwap leaves the group half way through swapping its first node for its fourth.
func (w *world) beginSwap(leader *rig.Node) (out, b, c, in *rig.Node) {
	out, b, c, in = w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3]
	l := w.Prefer(leader, rig.Shard)
	w.set(l, 1, []byte("before"))
	w.Await("the swap to begin", func() bool {
		return l.Descriptor().Swapping() || l.Reshape(rig.IDs(w.Nodes...), replication.Swap{In: in.ID, Out: out.ID})
	})
	if !l.Descriptor().Swapping() {
		w.t.Fatal("the newcomer was added as a fourth voter")
	}
	return out, b, c, in
}

func TestSwapSurvivesTheLossOfAnyZone(t *testing.T) {
	for leader := range 2 {
		for _, zone := range [][]int{{0, 3}, {1}, {2}} {
			t.Run(fmt.Sprint(leader, zone), func(t *testing.T) {
				inWorld(t, threeAndSpare, func(t *testing.T, w *world) {
					_, b, c, in := w.beginSwap(w.Nodes[leader])
					for _, i := range zone {
						w.Nodes[i].Crash()
					}
					_, l := w.Leader(rig.Shard)
					w.fill(l, 16, 16<<10) // so that those who are away need a snapshot
					time.Sleep(2 * time.Second)
					for _, i := range zone {
						w.Nodes[i].Restart()
					}
					w.converge(w.Nodes...)
					w.reshape(b, c, in)
					w.converge(b, c, in)
				})
			})
		}
	}
}

func TestSwapNeedsMostOfTheOldAndMostOfTheNew(t *testing.T) {
	for _, partner := range []int{0, 3} {
		t.Run(fmt.Sprint(partner), func(t *testing.T) {
			inWorld(t, threeAndSpare, func(t *testing.T, w *world) {
				_, b, c, _ := w.beginSwap(w.Nodes[1])
				l := b.Lead(rig.Shard)
				w.Net.Cut(ips(b, w.Nodes[partner]), ips(c, w.Nodes[3-partner]))
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if _, err := l.Commit(ctx, cellKey(2)); err == nil {
					t.Errorf("the leader committed with node %d alone", partner)
				}
				time.Sleep(10 * time.Second)
				for _, n := range w.Nodes {
					if n.Lead(rig.Shard) != nil {
						t.Errorf("%s leads with one other", n.IP)
					}
				}
			})
		})
	}
}

func TestSwapThatIsCalledOffIsUndoneAfterALossOfAllPower(t *testing.T) {
	inWorld(t, threeAndSpare, func(t *testing.T, w *world) {
		out, b, c, _ := w.beginSwap(w.Nodes[0])
		w.set(out.Lead(rig.Shard), 2, []byte("during"))
		for _, n := range w.Nodes {
			n.Crash()
		}
		for _, n := range w.Nodes {
			n.Reboot()
		}
		w.reshape(out, b, c)
		w.converge(out, b, c)
	})
}

// Two of the four are a quorum, so an old copy of one must wait for the other, though it hears two that are sure.
func TestOldCopyDuringASwapWaitsForItsWitness(t *testing.T) {
	inWorld(t, threeAndSpare, func(t *testing.T, w *world) {
		out, b, c, in := w.beginSwap(w.Nodes[1])
		time.Sleep(time.Second)
		w.Net.Cut(ips(b, c), ips(out, in))
		old := copyOfDisk(c)
		w.set(b.Lead(rig.Shard), 2, []byte("on b and c only"))
		b.Crash()
		c.Crash()
		c.FS = old
		w.Net.Heal()
		c.Reboot()
		w.waitsFor(c, rig.Shard, b)
		b.Reboot()
		w.converge(w.Nodes...)
	})
}

func TestForcedRecoveryEndsASwap(t *testing.T) {
	inWorld(t, threeAndSpare, func(t *testing.T, w *world) {
		out, b, c, in := w.beginSwap(w.Nodes[1])
		for _, n := range []*rig.Node{out, c, in} {
			n.Crash()
		}
		w.Must(b.Store.Recover(rig.Shard, ident.Range{End: ident.Slices}, 100, 1))
		w.reshape(b)
		w.set(b.Lead(rig.Shard), 2, []byte("after"))
		w.converge(b)
	})
}
