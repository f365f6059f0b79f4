package placement

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	testGrace = time.Minute
	testMoves = 4
)

// A world runs the planner against a model of the Raft groups, in which each
// takes one step of a move or a split at a time, and reports it.
type world struct {
	t      rapid.TB
	table  *Table
	absent map[ident.Node]time.Duration
	groups map[ident.Shard]*group
	next   int // the next node's number

	lowDisk, stuck map[ident.Node]bool // a learner on a nearly full disk never gets its copy

	copies int // replicas copied so far
}

type group struct {
	Report
	learner ident.Node
	halted  bool // it can commit nothing, though a majority is present
}

func newWorld(t rapid.TB, members []Member, c Charter) *world {
	w := &world{t: t, table: found(t, members, c), next: len(members) + 1}
	w.absent, w.groups = make(map[ident.Node]time.Duration), make(map[ident.Shard]*group)
	for s := range w.table.Groups {
		w.groups[s.ID] = &group{Report: Report{Shard: s.ID, Range: s.Range, Generation: 1, Voters: s.Replicas}}
	}
	return w
}

func (w *world) up(n ident.Node) bool { _, absent := w.absent[n]; return !absent && w.table.Seated(n) }

// commit makes the next version, and checks that its stamps lead there from the last.
func (w *world) commit(rows Rows, err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
	if rows.Empty() {
		return
	}
	old, version := w.table, w.table.Version+1
	w.table = old.With(version, rows.Stamped(version))
	if err := w.table.Check(); err != nil {
		w.t.Fatal(err)
	}
	if len(old.Shards) < 100 && !reflect.DeepEqual(old.With(version, w.table.Since(old.Version)), w.table) {
		w.t.Fatalf("the rows since version %d do not give version %d", old.Version, version)
	}
}

func (w *world) join(zone string) ident.Node {
	m := node(w.next)
	m.Zone = zone
	w.next++
	w.commit(w.table.Admit(m, w.up))
	return m.ID
}

// wipe brings a node back with an empty disk. Others who are absent keep it out only if
// they leave one of its groups no majority. It is admitted even then, as happens when
// gossip has not yet missed them.
func (w *world) wipe(n ident.Node) ident.Node {
	m := *w.table.Member(n)
	m.ID = ident.Node(w.next)
	w.next++
	delete(w.absent, n)
	needed := false
	for s := range w.table.Groups {
		others := count(s.Replicas, func(r ident.Node) bool { return r != n && w.up(r) })
		needed = needed || slices.Contains(s.Replicas, n) && 2*others <= len(s.Replicas)
	}
	if _, err := w.table.Admit(m, w.up); needed != (err != nil) {
		w.t.Fatalf("the old disk of %s is needed: %v; its new one is told: %v", m.Name, needed, err)
	}
	w.commit(w.table.Admit(m, w.table.Seated))
	return m.ID
}

func (w *world) wait(d time.Duration) {
	for n := range w.absent {
		w.absent[n] += d
	}
}

func (w *world) plan() bool {
	rows := Plan(w.table, Outlook{Absent: w.absent, LowDisk: w.lowDisk, Stuck: w.stuck, Grace: testGrace, Moves: testMoves})
	w.commit(rows, nil)
	return !rows.Empty()
}

// advance lets each group with a majority take a step. It reports whether any did.
func (w *world) advance() (stepped bool) {
	var rows Rows
	for _, id := range slices.Sorted(maps.Keys(w.groups)) {
		g := w.groups[id]
		if g.halted || 2*count(g.Voters, w.up) <= len(g.Voters) {
			continue
		}
		if row := w.table.Shard(id); row != nil && row.Range == g.Range && w.step(g, row) {
			g.Generation++
			stepped = true
		}
		g.Learners = g.learner != 0
		rows.Shards = append(rows.Shards, w.table.Absorb(g.Report)...)
	}
	w.commit(rows, nil)
	for s := range w.table.Groups {
		if g := w.groups[s.ID]; s.Target == nil && (g.learner != 0 || !containsAll(s.Replicas, g.Voters)) {
			w.t.Fatalf("%v rests on %v, but its group is %+v", s, s.Replicas, g)
		}
	}
	return stepped || !rows.Empty()
}

func (w *world) step(g *group, row *Shard) bool {
	missing := slices.IndexFunc(row.Target, func(n ident.Node) bool { return !slices.Contains(g.Voters, n) })
	extra := slices.IndexFunc(g.Voters, func(n ident.Node) bool { return !slices.Contains(row.Target, n) && !w.up(n) })
	if extra < 0 {
		extra = slices.IndexFunc(g.Voters, func(n ident.Node) bool { return !slices.Contains(row.Target, n) })
	}
	switch {
	case row.Target == nil && row.SplitTo != 0:
		upper := *g
		upper.Shard, upper.Range.Start, upper.Generation = row.SplitTo, row.Middle(), g.Generation+1
		g.Range.End, w.groups[upper.Shard] = row.Middle(), &upper
	case row.Target == nil:
		return false
	case g.learner != 0 && !slices.Contains(row.Target, g.learner):
		g.learner = 0
	case g.learner != 0 && w.up(g.learner) && !w.lowDisk[g.learner]:
		g.Voters, g.learner = append(slices.Clone(g.Voters), g.learner), 0
		w.copies++
	case g.learner == 0 && missing >= 0:
		g.learner = row.Target[missing]
	case g.learner == 0 && extra >= 0:
		rest := slices.Delete(slices.Clone(g.Voters), extra, extra+1)
		if 2*count(rest, w.up) <= len(rest) {
			return false // as in replication, those who stay must be able to carry on
		}
		g.Voters = rest
	default:
		return false
	}
	return true
}

// settle runs until nothing more happens, and returns how many replicas were copied.
func (w *world) settle() int {
	w.t.Helper()
	before := w.copies
	for rounds := 0; ; rounds++ {
		if planned, advanced := w.plan(), w.advance(); !planned && !advanced {
			return w.copies - before
		}
		if rounds > 5000 {
			w.t.Fatal("the planner does not come to rest")
		}
	}
}

// keeps counts the groups that involve n, the directory among them.
func (w *world) keeps(n ident.Node) (groups int) {
	for s := range w.table.Groups {
		if s.Involves(n) {
			groups++
		}
	}
	return groups
}

// checkWhole checks that every group is at rest, at full strength, on working nodes.
func (w *world) checkWhole() {
	w.t.Helper()
	for s := range w.table.Groups {
		if busy(s) || len(s.Replicas) != w.table.Copies(s.ID) || count(s.Replicas, w.up) != len(s.Replicas) {
			w.t.Fatalf("not whole: %+v", *s)
		}
	}
}
