package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestRepairPassesOverAFullDisk(t *testing.T) {
	// With six nodes the full one is the last of its zone, and a less safe place must do.
	for _, size := range []int{6, 9} {
		w := newWorld(t, nodes(size, 3), Charter{})
		w.absent[1] = testGrace
		w.plan()
		w.lowDisk = map[ident.Node]bool{4: true}
		w.settle()
		w.checkWhole()
		if size == 9 {
			checkSpread(t, w.table)
		}

		w.lowDisk = nil
		w.settle()
		checkSpread(t, w.table)
	}
}

func TestNoSafetyIsGivenUpForRoomWhileAGroupIsWhole(t *testing.T) {
	w := newWorld(t, nodes(6, 3), Charter{})
	w.lowDisk = map[ident.Node]bool{4: true}
	w.stuck = w.lowDisk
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
	w.lowDisk = map[ident.Node]bool{n: true}
	w.settle()
	w.checkWhole()

	w.lowDisk = nil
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
		w.lowDisk, w.stuck = make(map[ident.Node]bool), make(map[ident.Node]bool)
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
				w.lowDisk[n], w.stuck[n] = true, true
			default:
				w.lowDisk[n] = true
			}
			w.plan()
			w.advance()
		}
		w.settle()

		w.lowDisk, w.stuck = nil, nil
		clear(w.absent)
		for _, n := range everyone(w.table) {
			w.commit(w.table.SetState(n, Active, w.up))
		}
		w.settle()
		w.checkWhole()
		checkSpread(t, w.table)
	}
}

// crowded has a shard on nodes 1, 2 and 3, and two spare nodes on the machine of the first.
// Node 6 is beside node 2, and node 7 beside node 3.
func crowded(t *testing.T) *world {
	w := newWorld(t, nodes(3, 1), Charter{Shards: 1})
	for _, beside := range []int{1, 1, 2, 3} {
		m := node(w.next)
		m.Zone, m.Machine = w.table.Member(1).Zone, node(beside).Machine
		w.next++
		w.commit(w.table.Admit(m, w.up))
	}
	return w
}

// Only the replica that is lost may go to a less safe place. Another that would like to move must wait.
func TestAShortGroupGivesUpNoMoreSafetyThanItMust(t *testing.T) {
	for _, drains := range []bool{false, true} {
		for _, pair := range [][2]ident.Node{{2, 3}, {3, 2}} {
			w, dead, leaver := crowded(t), pair[0], pair[1]
			w.absent[dead] = testGrace
			w.lowDisk = map[ident.Node]bool{6: true, 7: true}
			if drains {
				w.commit(w.table.SetState(leaver, Draining, w.up))
			} else {
				w.lowDisk[leaver], w.stuck = true, map[ident.Node]bool{leaver: true}
			}
			w.settle()
			if kept := w.table.Shards[0].Replicas; !slices.Contains(kept, leaver) || slices.Contains(kept, dead) || len(kept) != 3 {
				t.Errorf("node %d is dead and node %d would leave (by a drain: %v), and the shard ends on %v", dead, leaver, drains, kept)
			}
		}
	}
}

// The status counts such a shard as under-replicated, so nobody is told that any machine may be lost.
func TestAReplicaRebuiltBesideAnotherCountsAsMisplaced(t *testing.T) {
	w := crowded(t)
	w.absent[2] = testGrace
	w.lowDisk = map[ident.Node]bool{6: true}
	w.settle()
	if s := &w.table.Shards[0]; slices.Contains(s.Replicas, 2) || !w.table.Exposure(w.up).Misplaced(s) {
		t.Errorf("the shard is on %v, and is not misplaced", s.Replicas)
	}
}

// A group that needs the vote of a replica which cannot catch up cannot move either.
func TestGroupsThatWaitForAFullDiskHoldUpNoRepair(t *testing.T) {
	w := newWorld(t, nodes(5, 1), Charter{Shards: 120})
	const full, dead = 1, 2
	w.absent[dead] = testGrace
	w.lowDisk = map[ident.Node]bool{full: true}
	w.stuck = w.lowDisk
	for id, g := range w.groups {
		if id != ident.Directory && containsAll(g.Voters, []ident.Node{full, dead}) {
			g.halted = true
		}
	}
	w.settle()
	if left := count(w.table.Shards, func(s Shard) bool {
		return !w.groups[s.ID].halted && (slices.Contains(s.Replicas, dead) || slices.Contains(s.Replicas, full))
	}); left > 0 {
		t.Errorf("%d shards that have a majority are not repaired", left)
	}
}

// A dead voter that stays raises the quorum, so a move that waits for room must not keep it in.
func TestNoGroupKeepsADeadVoterWhileAnyDiskHasRoom(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		members, machines := nodes(5+r.IntN(8), 1), 3+r.IntN(3)
		for i := range members {
			members[i].Machine = node(1 + i%machines).Machine
		}
		w := newWorld(t, members, Charter{Shards: 1 + r.IntN(20)})
		w.lowDisk, w.stuck = make(map[ident.Node]bool), make(map[ident.Node]bool)
		const dead = 1
		for step, dies := 0, r.IntN(5); step < 5; step++ {
			switch n := ident.Node(2 + r.IntN(len(members)-1)); {
			case step == dies:
				w.absent[dead] = testGrace
			case r.IntN(4) == 0:
				rows, _ := w.table.SetState(n, Draining, w.up)
				w.commit(rows, nil)
			default:
				w.lowDisk[n], w.stuck[n] = true, r.IntN(2) == 0
			}
			w.plan()
			w.advance()
		}
		w.settle()
		for s := range w.table.Groups {
			couldTake := func(m Member) bool {
				return m.State == Active && !w.lowDisk[m.ID] && !slices.Contains(s.Replicas, m.ID)
			}
			if slices.Contains(s.Replicas, dead) && slices.ContainsFunc(w.table.Members, couldTake) {
				t.Fatalf("seed %d: %v stays on %v, and waits for %v", seed, s, s.Replicas, s.Target)
			}
		}
	}
}

// squeezed has a shard on nodes 1, 2 and 3, each in its own zone. Node 4 is on the machine of node 1,
// node 5 is on another in the same zone, and node 6 is in the zone of node 2 and has no room.
func squeezed(t *testing.T) *world {
	w := newWorld(t, nodes(3, 3), Charter{Shards: 1})
	for i, beside := range []ident.Node{1, 1, 2} {
		m := node(w.next)
		if m.Zone = w.table.Member(beside).Zone; i == 0 {
			m.Machine = node(1).Machine
		}
		w.next++
		w.commit(w.table.Admit(m, w.up))
	}
	w.lowDisk = map[ident.Node]bool{6: true}
	return w
}

// move has the only shard begin a move to the target.
func (w *world) move(target ...ident.Node) {
	s := w.table.Shards[0]
	s.Target = target
	w.commit(Rows{Shards: []Shard{s}}, nil)
}

// A replica that moves within its machine is no stand-in for a lost one, if another machine has room.
func TestALeaverIsNotKeptBesideItsSuccessor(t *testing.T) {
	for _, drains := range []bool{false, true} {
		w := squeezed(t)
		if drains {
			w.commit(w.table.SetState(1, Draining, w.up))
		}
		w.move(4, 2, 3)
		w.absent[2] = testGrace
		w.settle()
		if kept := w.table.Shards[0].Replicas; len(kept) != 3 || !containsAll(kept, []ident.Node{3, 4, 5}) {
			t.Errorf("with a drain: %v, the shard ends on %v", drains, kept)
		}
	}
}

func TestADrainingNodeThatRestartsIsNotLost(t *testing.T) {
	w := squeezed(t)
	w.commit(w.table.SetState(2, Draining, w.up))
	w.settle()
	w.absent[2] = time.Second
	w.plan()
	clear(w.absent)
	w.settle()
	if kept := w.table.Shards[0].Replicas; !slices.Contains(kept, 2) {
		t.Errorf("the shard has left a zone, and is on %v", kept)
	}
	w.absent[2] = testGrace
	w.settle()
	if kept := w.table.Shards[0].Replicas; slices.Contains(kept, 2) {
		t.Errorf("node 2 is dead, and the shard stays on %v", kept)
	}
}

// The safest place has no room, but there is one that is no worse than where the replica is.
func TestNoMoveWaitsForRoomThatCostsNoSafety(t *testing.T) {
	for name, c := range map[string]struct {
		from  ident.Node
		event func(*world)
	}{
		"two on a machine": {4, func(*world) {}},
		"drain":            {1, func(w *world) { w.commit(w.table.SetState(1, Draining, w.up)) }},
		"full and behind":  {1, func(w *world) { w.lowDisk[1], w.stuck = true, map[ident.Node]bool{1: true} }},
	} {
		w, want := squeezed(t), []ident.Node{3, 4, 5}
		w.commit(w.table.SetState(2, Draining, w.up))
		if c.from == 4 {
			w.move(1, 4, 3)
		} else {
			w.move(1, 5, 3)
		}
		for w.advance() {
		}
		c.event(w)
		w.absent[2] = testGrace
		w.settle()
		if kept := w.table.Shards[0].Replicas; c.from == 1 && !containsAll(kept, want) || !slices.Contains(kept, 5) {
			t.Errorf("%s: the shard ends on %v", name, kept)
		}
	}
}
