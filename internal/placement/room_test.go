package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ident"
)

func TestRepairPassesOverAFullDisk(t *testing.T) {
	// With six nodes the full one is the last of its zone, and a less safe place must do.
	for _, size := range []int{6, 9} {
		w := newWorld(t, nodes(size, 3), Charter{})
		w.absent[1] = testGrace
		w.plan()
		w.cramped = map[ident.Node]bool{4: true}
		w.settle()
		w.checkWhole()
		if size == 9 {
			checkSpread(t, w.table)
		}

		w.cramped = nil
		w.settle()
		checkSpread(t, w.table)
	}
}

func TestNoSafetyIsGivenUpForRoomWhileAGroupIsWhole(t *testing.T) {
	w := newWorld(t, nodes(6, 3), Charter{})
	w.cramped = map[ident.Node]bool{4: true}
	w.stuck = w.cramped
	w.commit(w.table.SetState(1, Draining, w.up))
	w.settle()
	for _, s := range w.table.Shards {
		if !slices.Contains(s.Replicas, 1) && !slices.Contains(s.Replicas, 4) {
			t.Errorf("%v has left a zone", &s)
		}
	}
}

func TestMovesToAFullNewcomerAreCalledOff(t *testing.T) {
	w := newWorld(t, nodes(5, 1), Charter{})
	n := w.join("z0")
	w.plan()
	w.advance()
	w.cramped = map[ident.Node]bool{n: true}
	w.settle()
	w.checkWhole()

	w.cramped = nil
	w.settle()
	replicas, _ := loads(w.table, 0)
	checkEven(t, "replicas once it has room", replicas)
}

func TestPlannerComesToRestWhateverDisksAreFull(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		size := 4 + r.IntN(8)
		w := newWorld(t, nodes(size, 1+r.IntN(3)), Charter{Shards: 1 + r.IntN(30)})
		anyone := func() ident.Node { return ident.Node(1 + r.IntN(size)) }
		w.cramped, w.stuck = make(map[ident.Node]bool), make(map[ident.Node]bool)
		for range 8 {
			switch n := anyone(); r.IntN(6) {
			case 0:
				w.absent[n] = testGrace
			case 1:
				rows, _ := w.table.SetState(n, Draining, w.up)
				w.commit(rows, nil)
			case 2:
				w.join(w.table.Member(n).Zone)
			case 3:
				w.cramped[n], w.stuck[n] = true, true
			default:
				w.cramped[n] = true
			}
			w.plan()
			w.advance()
		}
		w.settle()

		w.cramped, w.stuck = nil, nil
		clear(w.absent)
		for _, n := range everyone(w.table) {
			w.commit(w.table.SetState(n, Active, w.up))
		}
		w.settle()
		w.checkWhole()
		checkSpread(t, w.table)
	}
}
