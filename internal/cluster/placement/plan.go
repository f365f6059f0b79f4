package placement

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// An Outlook is what the planner knows beyond the table.
type Outlook struct {
	// Absent has each member that is dead or unwilling, and for how long it has been.
	Absent map[ident.Node]time.Duration
	// LowDisk has each member whose disk is nearly full, or lately was. It may refuse a replica.
	LowDisk map[ident.Node]bool
	// Stuck has those of them that have long been behind. One of their replicas may have no room to catch up.
	Stuck map[ident.Node]bool
	// Unreached has the nodes that a shard has lately been unable to reach, when it was to move there.
	Unreached map[Newcomer]bool
	// Capacities bound the rebuilding of absent members' replicas.
	Capacities map[ident.Node]Capacity
	// Grace is how long a member may be absent before its replicas are rebuilt.
	Grace time.Duration
	// Moves is how many replicas may be on their way to one node at a time.
	Moves int
}

// A Newcomer is a node as the place for a new replica of a shard.
type Newcomer struct {
	Shard ident.Shard
	Node  ident.Node
}

// Plan returns the rows that should change next. It keeps no memory: all that is
// under way is in the table, so a new leader of the directory carries on where
// the last one stopped. Applied again and again, it comes to rest.
//
// Repair comes first. Splitting and balancing wait until no replica is on a node
// that is absent or draining, since a restart or a pause must not cause any copying.
// Only a standby's splits that follow its primary's do not wait, since those shards stand still meanwhile.
func Plan(t *Table, o Outlook) Rows {
	rows, _ := PlanAndExplain(t, o)
	return rows
}

// PlanAndExplain is [Plan], and also returns the repairs that it has left for later.
func PlanAndExplain(t *Table, o Outlook) (Rows, HeldRepairs) {
	p := newPlanner(t, o)
	calm := true
	for _, s := range p.groups {
		if p.movable(s) {
			p.repair(s)
		}
		calm = calm && !slices.ContainsFunc(s.Goal(), p.troubled)
	}
	p.split(calm)
	// Halfway through the splits, nodes would seem to differ in load when they do not.
	if calm && !slices.ContainsFunc(p.shards, splitting) {
		p.respread()
		p.balanceReplicas()
		if !slices.ContainsFunc(p.groups, busy) {
			p.balanceHosts()
			p.balanceSuccessors()
		}
	}
	return p.changes(), p.held
}

// A planner edits a copy of the table's rows.
type planner struct {
	*layout
	Outlook
	table    *Table
	settings Settings
	groups   []*Shard // the directory, then shards
	shards   []*Shard
	active   int // members that take a share
	held     HeldRepairs
}

func newPlanner(t *Table, o Outlook) *planner {
	p := &planner{Outlook: o, table: t, settings: t.Settings}
	p.layout = newLayout(t, p.present)
	p.active = count(t.Members, func(m Member) bool { return m.State == Active })
	for s := range t.Groups {
		p.groups = append(p.groups, new(*s))
		p.account(s, 1)
	}
	p.shards = p.groups[1:]
	p.Grace = p.graceNow()
	return p
}

// present reports whether a node is a member, alive and willing.
func (p *planner) present(n ident.Node) bool {
	_, absent := p.Absent[n]
	return !absent && p.table.Seated(n)
}

func (p *planner) troubled(n ident.Node) bool { return !p.present(n) || p.sites[n].State != Active }

// busy reports whether a shard is moving, splitting or being recovered.
func busy(s *Shard) bool { return s.Target != nil || s.SplitTo != 0 || s.Recovering }

func splitting(s *Shard) bool { return s.SplitTo != 0 }

// movable reports whether the group could act on a new Target.
func (p *planner) movable(s *Shard) bool {
	return s.SplitTo == 0 && !s.Recovering && s.Quorate(p.present)
}

// account adds a group to the sites' tallies, or with n = -1 takes it away.
func (p *planner) account(s *Shard, n int) {
	if s.ID == ident.Directory {
		return // it weighs nothing
	}
	goal := p.lookup(s.Goal())
	tally(goal, n)
	goal[0].hosts += n
	if s.Target == nil || !s.Quorate(func(n ident.Node) bool { return p.present(n) && !p.Stuck[n] }) {
		return // a move that cannot advance must not hold up those that can
	}
	for _, site := range goal {
		if !slices.Contains(s.Replicas, site.ID) {
			site.incoming += n
		}
	}
}

// aim sets the shard moving towards goal. Calling a move off is itself a move,
// back to the present voters, because the group may have a learner to dismiss.
func (p *planner) aim(s *Shard, goal []*site) {
	target := ids(goal)
	if slices.Equal(target, s.Goal()) {
		return
	}
	p.account(s, -1)
	s.Target = target
	s.Replicas = s.rank(s.Replicas)
	if !slices.Contains(target, s.StandIn) {
		s.StandIn = 0
	}
	p.account(s, 1)
}

// prefer swaps two of a resting shard's replicas in the order of preference.
func (p *planner) prefer(s *Shard, i, j int) {
	p.account(s, -1)
	s.Replicas = slices.Clone(s.Replicas)
	s.Replicas[i], s.Replicas[j] = s.Replicas[j], s.Replicas[i]
	p.account(s, 1)
}

func (p *planner) changes() (rows Rows) {
	if p.settings.Pieces != p.table.Pieces {
		rows.Settings = &p.settings
	}
	for _, s := range p.groups {
		if !s.equal(p.table.Shard(s.ID)) {
			rows.Shards = append(rows.Shards, *s)
		}
	}
	return rows
}

func (s *Shard) equal(o *Shard) bool {
	return s.Range == o.Range && s.Generation == o.Generation && s.Epoch == o.Epoch &&
		s.SplitTo == o.SplitTo && s.Recovering == o.Recovering && s.StandIn == o.StandIn &&
		slices.Equal(s.Replicas, o.Replicas) && slices.Equal(s.Target, o.Target)
}
