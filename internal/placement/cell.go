package placement

import (
	"cmp"
	"slices"
)

// A cell is a set of nodes that keep the same shards, with as many members as a shard has
// replicas. Cells are disjoint, so all of a node's replication shares the links to the few other
// members, and its log serves the same writes as theirs. That is what lets a lightly loaded node
// batch, and it makes two dead nodes least likely to have a shard in common.
//
// Nodes seldom divide into cells exactly: one has died or just joined, or the zones are unequal.
// Those that are left over form short cells. A short cell has shards of its own like any other,
// and borrows their missing replicas from members of other cells.
//
// The planner keeps three things true, and restores them in this order:
//
//  1. Every cell is as safe a set as the roster allows, or part of one ([layout.formCells]).
//  2. Every shard is on all the members of some cell, its home ([planner.gather]).
//  3. Nodes keep about equal numbers of replicas ([planner.level]).
type cell struct {
	number  int
	members []*site
}

// missing counts the members that are not in set.
func (c *cell) missing(set []*site) int {
	return count(c.members, func(m *site) bool { return !slices.Contains(set, m) })
}

// homeOf is the cell whose members are all in set, or nil.
func homeOf(set []*site) *cell {
	for _, s := range set {
		if s.cell != nil && s.cell.missing(set) == 0 {
			return s.cell
		}
	}
	return nil
}

// sharesCell reports whether one of set is in this site's cell.
func (s *site) sharesCell(set []*site) bool {
	return s.cell != nil && slices.ContainsFunc(set, func(o *site) bool { return o.cell == s.cell })
}

// moveTo takes a site out of its cell, and puts it into c unless that is nil.
func (s *site) moveTo(c *cell) {
	if s.cell != nil {
		s.cell.members = slices.DeleteFunc(s.cell.members, func(m *site) bool { return m == s })
	}
	if s.cell = c; c != nil {
		c.members = append(c.members, s)
	}
}

// regroup brings the cells up to date with the roster. A member that may only be
// restarting must find its place as it left it, so nothing changes while there is one.
func (p *planner) regroup() {
	for _, m := range p.table.Members {
		if absence, absent := p.Absent[m.ID]; absent && absence < p.Grace && m.State == Active && m.Cell != 0 {
			return
		}
	}
	// To merge two short cells copies shards, and is wasted if their dead members return.
	p.formCells(p.size, len(p.eligible) == p.active)
	for _, m := range p.table.Members {
		was := m.Cell
		if m.Cell = 0; p.sites[m.ID].cell != nil {
			m.Cell = p.sites[m.ID].cell.number
		}
		if m.Cell != was {
			p.regrouped = append(p.regrouped, m)
		}
	}
}

// formCells finds a cell for every eligible site that can safely keep replicas. A cell that is
// full and safe is never touched. A short one takes sites that had no cell or, if it may merge, those
// of a cell no larger than itself. So large cells grow at the cost of small ones, and that ends.
func (l *layout) formCells(size int, merge bool) {
	least := l.leastRisk(nil, size)
	for _, c := range l.cells {
		l.expelUnsafe(c, size, least)
	}
	fresh := make(map[*site]bool)
	for _, s := range l.eligible {
		if s.cell == nil && l.leastRisk([]*site{s}, size) <= least {
			fresh[s] = true
			s.moveTo(new(cell))
			l.cells = append(l.cells, s.cell)
		}
	}

	short := slices.DeleteFunc(slices.Clone(l.cells), func(c *cell) bool { return len(c.members) == size })
	d := newDraft(l.cells, short)
	for {
		if short = slices.DeleteFunc(short, func(c *cell) bool { return len(c.members) == 0 || !d.open[c] }); len(short) == 0 {
			break
		}
		c := slices.MaxFunc(short, func(a, b *cell) int {
			x, y := a.members[0], b.members[0]
			return cmp.Or(cmp.Compare(len(a.members), len(b.members)), compareBool(!fresh[x], !fresh[y]), d.compareSurplus(x, y))
		})
		d.begin(c)
		for len(c.members) < size {
			candidates := slices.DeleteFunc(l.safest(c.members, size), func(s *site) bool { return !d.open[s.cell] || !merge && !fresh[s] })
			if len(candidates) == 0 {
				break
			}
			d.add(c, slices.MaxFunc(candidates, func(a, b *site) int {
				return cmp.Or(compareBool(fresh[a], fresh[b]), cmp.Compare(len(b.cell.members), len(a.cell.members)),
					d.compareSurplus(a, b), cmp.Compare(d.overlap(b, c), d.overlap(a, c)))
			}))
		}
	}
	l.cells = slices.DeleteFunc(l.cells, func(c *cell) bool { return len(c.members) == 0 })
	l.numberCells()
}

// expelUnsafe keeps as many of a cell's members as can be part of one set of the least risk.
// A cell becomes unsafe when a new machine or zone makes a safer one possible.
func (l *layout) expelUnsafe(c *cell, size, least int) {
	if len(c.members) == size && l.risk(c.members) <= least {
		return
	}
	var kept []*site
	for _, s := range slices.Clone(c.members) {
		if with := append(slices.Clip(kept), s); len(with) <= size && l.leastRisk(with, size) <= least {
			kept = with
		} else {
			s.moveTo(nil)
		}
	}
}

// numberCells gives new cells the lowest numbers that are free.
func (l *layout) numberCells() {
	taken := make(map[int]bool)
	for _, c := range l.cells {
		taken[c.number] = true
	}
	next := 1
	for _, c := range l.cells {
		for ; c.number == 0; next++ {
			if !taken[next] {
				c.number = next
			}
		}
	}
}

// A draft keeps the counts by which short cells, one after another, pick their members.
type draft struct {
	open map[*cell]bool // short cells that have not had their turn, and may lose members
	// Their members, by zone and by machine. To draw first on the domain that has most left
	// avoids a remainder that all lies in one, and so could form no cell.
	inZone, onMachine map[int]int
	// For two machines, the cells that have a member on both. If a machine's nodes are in
	// cells with different machines, its loss adds a little work to many and not much to two.
	together map[[2]int]int
}

func newDraft(all, short []*cell) *draft {
	d := &draft{make(map[*cell]bool), make(map[int]int), make(map[int]int), make(map[[2]int]int)}
	for _, c := range all {
		for i, s := range c.members {
			d.pair(s, c.members[:i])
		}
	}
	for _, c := range short {
		d.open[c] = true
		d.count(c.members, 1)
	}
	return d
}

func (d *draft) count(sites []*site, n int) {
	for _, s := range sites {
		d.inZone[s.zone] += n
		d.onMachine[s.machine] += n
	}
}

func (d *draft) pair(s *site, others []*site) {
	for _, o := range others {
		d.together[[2]int{s.machine, o.machine}]++
		d.together[[2]int{o.machine, s.machine}]++
	}
}

// begin gives a cell its turn.
func (d *draft) begin(c *cell) {
	delete(d.open, c)
	d.count(c.members, -1)
}

func (d *draft) add(c *cell, s *site) {
	d.count([]*site{s}, -1)
	d.pair(s, c.members)
	s.moveTo(c)
}

// compareSurplus orders sites by how many others of their zone and machine are still to be placed.
func (d *draft) compareSurplus(a, b *site) int {
	return cmp.Or(cmp.Compare(d.inZone[a.zone], d.inZone[b.zone]), cmp.Compare(d.onMachine[a.machine], d.onMachine[b.machine]))
}

// overlap is how often a site's machine is already in a cell with those of c.
func (d *draft) overlap(s *site, c *cell) (n int) {
	for _, m := range c.members {
		n += d.together[[2]int{s.machine, m.machine}]
	}
	return n
}

// compareBool puts false before true.
func compareBool(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
