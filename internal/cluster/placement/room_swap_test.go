package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A steered group moves as the directory and replication move it: with several learners at once, and by swaps.
type steered struct {
	Report
	learners []ident.Node
	outgoing ident.Node
}

// step makes one change of membership, if there is one to make.
func (g *steered) step(w *world, row *Shard) bool {
	if row.Target == nil || 2*count(g.Voters, w.up) <= len(g.Voters) {
		return false
	}
	is := func(n ident.Node) func(ident.Node) bool { return func(m ident.Node) bool { return m == n } }
	remove := func(n ident.Node) bool {
		rest := slices.DeleteFunc(slices.Clone(g.Voters), is(n))
		if 2*count(rest, w.up) <= len(rest) {
			return false
		}
		g.Voters, g.outgoing = rest, 0
		return true
	}
	if g.outgoing != 0 {
		return remove(g.outgoing)
	}
	target := w.table.NextVoters(row, g.Voters, 0)
	unwanted := func(n ident.Node) bool { return !slices.Contains(target, n) }
	if i := slices.IndexFunc(g.learners, unwanted); i >= 0 {
		g.learners = slices.Delete(g.learners, i, i+1)
		return true
	}
	for _, n := range target {
		if !slices.Contains(g.Voters, n) && !slices.Contains(g.learners, n) {
			g.learners = append(g.learners, n)
			return true
		}
	}
	ready := slices.IndexFunc(g.learners, func(n ident.Node) bool { return w.up(n) && !w.lowDisk[n] })
	gone := slices.IndexFunc(g.Voters, func(n ident.Node) bool { return unwanted(n) && !w.up(n) })
	leaving := slices.IndexFunc(g.Voters, unwanted)
	switch spare := len(g.Voters) - len(target); {
	case gone >= 0 && (spare > 0 || spare == 0 && ready >= 0):
		return remove(g.Voters[gone])
	case ready >= 0:
		n := g.learners[ready]
		if len(g.Voters)%2 == 1 {
			g.outgoing = w.table.Displaced(row, g.Voters, n)
		}
		g.Voters, g.learners = append(slices.Clone(g.Voters), n), slices.Delete(g.learners, ready, ready+1)
		return true
	case leaving >= 0 && spare > 0:
		return remove(g.Voters[leaving])
	}
	return false
}

// Disks fill, nodes drain and die, and the directory's leader changes, all in the middle of moves and swaps.
func TestMovesThatAreRedirectedForRoomEnd(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		members, machines, zones := nodes(5+r.IntN(8), 1), 3+r.IntN(6), 1+r.IntN(3)
		for i := range members {
			members[i].Machine, members[i].Zone = node(1+i%machines).Machine, fmt.Sprint("z", i%machines%zones)
		}
		w := newWorld(t, members, Charter{Shards: 1 + r.IntN(8), Replicas: 3 + 2*(r.IntN(4)/3)})
		w.lowDisk, w.stuck = make(map[ident.Node]bool), make(map[ident.Node]bool)
		groups := make(map[ident.Shard]*steered)
		for id, g := range w.groups {
			groups[id] = &steered{Report: g.Report}
		}
		// The planner must rest by itself too, while no group takes a step.
		plan := func() (planned bool) {
			for plans := 0; w.plan(); plans++ {
				if planned = true; plans > 20 {
					t.Fatalf("seed %d: the planner keeps changing its mind", seed)
				}
			}
			return planned
		}
		advance := func() (stepped bool) {
			var rows Rows
			for row := range w.table.Groups {
				g := groups[row.ID]
				if g.step(w, row) {
					g.Generation, stepped = g.Generation+1, true
				}
				g.Learners = len(g.learners) > 0 || g.outgoing != 0
				rows.Shards = append(rows.Shards, w.table.Absorb(g.Report)...)
			}
			w.commit(rows, nil)
			return stepped || !rows.Empty()
		}
		settle := func() {
			for rounds := 0; plan() || advance(); rounds++ {
				if rounds > 500 {
					t.Fatalf("seed %d: the moves do not end", seed)
				}
			}
		}

		// With odd seeds no node is absent, and all drains begin at once, so that risk is measured the same way throughout.
		founded, first := w.table, 4*int(seed%2)
		for range r.IntN(4) {
			rows, _ := w.table.SetState(ident.Node(1+r.IntN(len(members))), Draining, w.up)
			w.commit(rows, nil)
		}
		for range 10 {
			switch n := ident.Node(1 + r.IntN(len(members))); first + r.IntN(8-first) {
			case 0:
				w.absent[n] = testGrace
			case 1:
				w.absent[n] = time.Second
			case 2:
				clear(w.absent)
			case 3:
				rows, _ := w.table.SetState(n, Draining, w.up)
				w.commit(rows, nil)
			case 4: // a new leader has yet to see the disks
				w.commit(Plan(w.table, Outlook{Absent: w.absent, Grace: testGrace, Moves: testMoves}), nil)
			default:
				w.lowDisk[n], w.stuck[n] = true, r.IntN(3) == 0
			}
			for range r.IntN(4) {
				plan()
				advance()
			}
		}
		w.wait(massAbsenceGrace * testGrace)
		settle()
		for s := range w.table.Groups {
			if p := newPlanner(w.table, Outlook{}); first > 0 && len(p.eligible) >= len(s.Goal()) && len(s.Goal()) == len(founded.Shard(s.ID).Replicas) {
				bearable := max(p.risk(p.lookup(founded.Shard(s.ID).Replicas)), p.risk(p.freshSet(len(s.Goal()))))
				if p.risk(p.lookup(s.Goal())) > bearable {
					t.Errorf("seed %d: %v is whole, and gives up safety for room on %v", seed, s, s.Goal())
				}
			}
			couldTake := func(m Member) bool {
				return m.State == Active && w.up(m.ID) && !w.lowDisk[m.ID] && !s.Involves(m.ID)
			}
			dead := len(s.Replicas) - count(s.Replicas, w.up)
			if dead > 0 && s.Quorate(w.up) && groups[s.ID].outgoing == 0 && count(w.table.Members, couldTake) >= dead {
				t.Errorf("seed %d: %v keeps a dead voter in %v, and waits for %v", seed, s, s.Replicas, s.Target)
			}
		}

		w.lowDisk, w.stuck = nil, nil
		clear(w.absent)
		for _, n := range everyone(w.table) {
			w.commit(w.table.SetState(n, Active, w.up))
		}
		settle()
		w.checkWhole()
		checkSpread(t, w.table)
	}
}
