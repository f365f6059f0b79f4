package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestNothingMovesWithinTheGracePeriod(t *testing.T) {
	w := newWorld(t, nodes(9, 3), Charter{})
	w.absent[1] = testGrace - time.Second
	if w.plan() {
		t.Fatal("planned a move for a node that may only be restarting")
	}
	delete(w.absent, 1)
	if w.plan() {
		t.Fatal("planned a move for a node that is back")
	}
}

func TestDeadNodeIsRebuiltThrottled(t *testing.T) {
	w := newWorld(t, nodes(9, 3), Charter{})
	had := w.keeps(1)
	w.absent[1] = testGrace
	w.plan()
	for _, site := range newPlanner(w.table, Outlook{Absent: w.absent}).sites {
		if site.incoming > testMoves {
			t.Errorf("%d replicas are on their way to %s", site.incoming, site.Name)
		}
	}
	if copied := w.settle(); copied > had+2 {
		t.Errorf("copied %d replicas to replace %d", copied, had)
	}
	w.checkWhole()
	checkSpread(t, w.table)

	delete(w.absent, 1)
	w.settle()
	replicas, hosts := loads(w.table, 0)
	checkEven(t, "replicas after its return", replicas)
	checkEven(t, "hosted shards after its return", hosts)
}

func TestRepairChoosesAgainWhenItsTargetDies(t *testing.T) {
	w := newWorld(t, nodes(12, 1), Charter{Replicas: 5})
	w.absent[1] = testGrace
	w.plan()
	w.advance()
	s := w.table.Shards[slices.IndexFunc(w.table.Shards, func(s Shard) bool { return s.Target != nil })]
	target := w.groups[s.ID].learner

	w.absent[target] = targetPatience
	w.settle()
	if now := w.table.Shard(s.ID); now.Involves(1) || now.Involves(target) || now.Target != nil {
		t.Fatalf("still waiting for a dead node: %+v", *now)
	}
}

func TestRepairHoldsOffWhenAZoneVanishes(t *testing.T) {
	w := newWorld(t, nodes(12, 3), Charter{})
	for _, m := range w.table.Members {
		if m.Zone == "z0" {
			w.absent[m.ID] = 5 * testGrace
		}
	}
	if w.plan() {
		t.Fatal("began to copy a third of the cluster")
	}
	w.wait(5 * testGrace)
	w.settle()
	w.checkWhole()

	clear(w.absent)
	w.settle()
	checkSpread(t, w.table)
}

func TestSuccessorInheritsEverythingAtOnce(t *testing.T) {
	for _, size := range []int{3, 9} {
		w := newWorld(t, nodes(size, 1), Charter{})
		before := w.table
		successor := w.wipe(2)

		w.absent[successor] = 0
		if w.plan() {
			t.Fatal("gave replicas away while the successor was starting")
		}
		delete(w.absent, successor)
		w.plan()
		if got := w.keeps(successor); got != w.keeps(2) {
			t.Fatalf("one plan gave the successor %d of %d groups", got, w.keeps(2))
		}
		w.settle()
		for s := range before.Groups {
			want := slices.Clone(s.Replicas)
			if i := slices.Index(want, 2); i >= 0 {
				want[i] = successor
			}
			if got := w.table.Shard(s.ID).Replicas; !slices.Equal(got, want) {
				t.Fatalf("%v is on %v, want %v", s, got, want)
			}
		}
	}
}

func TestNewcomerCausesOnlyItsShareOfCopies(t *testing.T) {
	for _, size := range []int{3, 5, 12, 100} {
		w := newWorld(t, nodes(size, 1), Charter{})
		n := w.join("z0")
		if copied := w.settle(); copied != w.keeps(n) {
			t.Errorf("%d nodes: copied %d replicas, and the newcomer has %d", size, copied, w.keeps(n))
		}
		replicas, hosts := loads(w.table, 0)
		checkEven(t, "replicas", replicas)
		checkEven(t, "hosted shards", hosts)
	}
}

func TestGrowsFromOneNode(t *testing.T) {
	w := newWorld(t, nodes(1, 1), Charter{})
	for _, size := range []int{2, 3, 5, 10, 30, 100, 300} {
		if testing.Short() && size > 30 {
			break
		}
		for len(w.table.Members) < size {
			w.join("z0")
		}
		copied := w.settle()
		w.checkWhole()
		replicas, hosts := loads(w.table, 0)
		t.Logf("%d nodes: %d shards, %d copies, replicas %d-%d, hosts %d-%d, at most %d peers", size, len(w.table.Shards), copied,
			slices.Min(replicas), slices.Max(replicas), slices.Min(hosts), slices.Max(hosts), mostPeers(w.table))
		checkEven(t, "replicas", replicas)
		checkEven(t, "hosted shards", hosts)
		if len(w.table.Shards) < max(min(4, size-1)*size, 8) {
			t.Fatalf("%d nodes have only %d shards", size, len(w.table.Shards))
		}
	}
}

func TestDrainThenRemove(t *testing.T) {
	w := newWorld(t, nodes(4, 1), Charter{})
	refused := func(n ident.Node, state State, why string) {
		t.Helper()
		if _, err := w.table.SetState(n, state, w.up); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("making node %d %v: got %v, want a refusal with %q", n, state, err, why)
		}
	}
	refused(1, Retired, "drain it first")
	w.commit(w.table.SetState(1, Draining, w.up))
	refused(2, Draining, "add a node first")
	w.settle()
	w.commit(w.table.SetState(1, Retired, w.up))
	w.checkWhole()

	w.absent[2], w.absent[3] = 0, 0
	refused(2, Retired, "no majority")
	delete(w.absent, 3)
	w.commit(w.table.SetState(2, Retired, w.up))
	w.settle()
	w.checkWhole()
	if seat := w.table.Member(w.join("")).Seat; seat != 0 {
		t.Errorf("a newcomer got seat %d, although 0 is free", seat)
	}
}

func TestAdmitUnderATakenName(t *testing.T) {
	w := newWorld(t, nodes(3, 1), Charter{})
	twin := node(2)
	twin.ID, twin.Addr = 99, "elsewhere:7000"
	if _, err := w.table.Admit(twin, w.up); err == nil {
		t.Fatal("replaced a node that is alive elsewhere")
	}
	w.absent[2] = 0
	w.commit(w.table.Admit(twin, w.up))
	if m := w.table.Named(twin.Name); m.ID != 99 || m.Seat != 1 || m.Admitted != w.table.Version || w.table.Seated(2) {
		t.Fatalf("the successor is %+v", *m)
	}
	if rows, _ := w.table.Admit(node(2), w.up); !rows.Empty() {
		t.Fatal("a retired identity came back")
	}
}

func TestOldReportsChangeNothing(t *testing.T) {
	w := newWorld(t, nodes(1, 1), Charter{})
	var past []Report
	for range 4 {
		w.join("z0")
	}
	for busy := true; busy; busy = w.advance() || w.plan() {
		w.plan()
		for _, g := range w.groups {
			past = append(past, g.Report)
		}
	}
	for _, r := range past {
		if rows := w.table.Absorb(r); rows != nil {
			t.Fatalf("the old report %+v changed %+v", r, rows)
		}
	}
}

func TestVotersLeaveLast(t *testing.T) {
	w := newWorld(t, nodes(4, 1), Charter{})
	w.wipe(3)
	type set = []ident.Node
	for _, c := range []struct {
		why                          string
		listed, voters, target, want set
	}{
		{"a member stays until its successor votes", set{1, 2, 4}, set{1, 2, 4}, set{1, 2, 5}, set{1, 2, 5, 4}},
		{"and then goes", set{1, 2, 4}, set{1, 2, 4, 5}, set{1, 2, 5}, set{1, 2, 5}},
		{"a retired disk may go at once", set{1, 2, 3}, set{1, 2, 3}, set{1, 2, 5}, set{1, 2, 5}},
		{"the leader waits for the table too", set{1, 2, 4}, set{1, 2, 4, 5}, set{5, 2, 4}, set{5, 2, 4, 1}},
		{"and then goes", set{5, 2, 4, 1}, set{1, 2, 4, 5}, set{5, 2, 4}, set{5, 2, 4}},
	} {
		if got := w.table.NextVoters(&Shard{Replicas: c.listed, Target: c.target}, c.voters, 1); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", c.why, got, c.want)
		}
	}
}

// Whatever happens short of losing a majority, once it stops the cluster becomes
// whole, safe and even.
func TestAnyHistoryEndsWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, topology(t), Charter{
			Replicas: rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicas"),
			Shards:   rapid.IntRange(1, 40).Draw(t, "shards"),
		})
		anyone := func(t *rapid.T) ident.Node { return rapid.SampledFrom(everyone(w.table)).Draw(t, "node") }
		dispensable := func(n ident.Node) bool {
			for _, g := range w.groups {
				left := count(g.Voters, func(v ident.Node) bool { return v != n && w.table.Seated(v) })
				if 2*left <= len(g.Voters) {
					return false
				}
			}
			return true
		}
		t.Repeat(map[string]func(*rapid.T){
			"plan":    func(*rapid.T) { w.plan() },
			"advance": func(*rapid.T) { w.advance() },
			"wait":    func(*rapid.T) { w.wait(4 * testGrace) },
			"die":     func(t *rapid.T) { w.absent[anyone(t)] = 0 },
			"return":  func(t *rapid.T) { delete(w.absent, anyone(t)) },
			"join":    func(t *rapid.T) { w.join(w.table.Member(anyone(t)).Zone) },
			"wipe": func(t *rapid.T) {
				if n := anyone(t); dispensable(n) {
					w.wipe(n)
				}
			},
			"drain": func(t *rapid.T) {
				rows, _ := w.table.SetState(anyone(t), Draining, w.up)
				w.commit(rows, nil)
			},
		})

		clear(w.absent)
		for _, n := range everyone(w.table) {
			w.commit(w.table.SetState(n, Active, w.up))
		}
		w.settle()
		w.checkWhole()
		checkSpread(t, w.table)
	})
}

func TestSalvage(t *testing.T) {
	holdings := func(w *world, n ident.Node, lastIndex uint64) (held []Holding) {
		for _, g := range w.groups {
			if slices.Contains(g.Voters, n) {
				held = append(held, Holding{Report: g.Report, LastTerm: 1, LastIndex: lastIndex})
			}
		}
		return held
	}
	survey := func(w *world, survivors ...ident.Node) map[ident.Node][]Holding {
		all := make(map[ident.Node][]Holding)
		for _, n := range survivors {
			all[n] = holdings(w, n, uint64(n))
		}
		return all
	}

	t.Run("nothing is lost", func(t *testing.T) {
		w := newWorld(t, nodes(3, 1), Charter{})
		if plan := w.table.Salvage(survey(w, 1, 2), Terms{Coordinator: 1}); len(plan.Rescues)+len(plan.Retire) > 0 || plan.Forced {
			t.Fatalf("%+v", plan)
		}
	})
	t.Run("the most advanced survivor keeps each shard", func(t *testing.T) {
		w := newWorld(t, nodes(5, 1), Charter{Replicas: 5})
		plan := w.table.Salvage(survey(w, 1, 2), Terms{Coordinator: 1})
		w.commit(plan.Rows, nil)
		if !plan.Forced || len(w.table.Members) != 2 || !slices.Equal(w.table.Directory.Replicas, []ident.Node{1}) {
			t.Fatalf("%+v", plan)
		}
		for _, s := range w.table.Shards {
			if !s.Recovering || s.Epoch != 1 || !slices.Equal(s.Replicas, []ident.Node{2}) {
				t.Fatalf("%+v", s)
			}
		}
		if w.plan() {
			t.Fatal("the planner touched a shard before its keeper took it over")
		}
	})
	t.Run("shards with a majority are left alone", func(t *testing.T) {
		w := newWorld(t, nodes(7, 1), Charter{})
		plan := w.table.Salvage(survey(w, 1, 2, 3, 4), Terms{Coordinator: 1})
		before := w.table
		w.commit(plan.Rows, nil)
		for s := range before.Groups {
			left := count(s.Replicas, func(n ident.Node) bool { return n <= 4 })
			if now := w.table.Shard(s.ID); now.Recovering != (2*left <= len(s.Replicas)) || !now.Quorate(w.table.Seated) {
				t.Fatalf("%+v became %+v", *s, *now)
			}
		}
		for _, r := range plan.Rescues {
			if (r.From == nil) != (len(r.Lost) == 3) {
				t.Fatalf("%+v", r)
			}
		}
	})
}
