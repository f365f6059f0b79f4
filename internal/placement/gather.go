package placement

import (
	"cmp"
	"slices"
)

// gather finds a home for each shard that has none, since its cell has changed, and moves
// borrowed replicas that could be safer. It reports whether all such moves have begun.
//
// A shard goes to the cell that needs the fewest copies of it, among those that do not have
// their share yet. So the nodes of a new cell, joining one by one, are given the same shards.
func (p *planner) gather() (done bool) {
	done = true
	least := p.leastRisk(nil, p.size)
	held := make(map[*cell]int)
	var homeless []*Shard
	for _, s := range p.shards {
		set := p.lookup(s.Goal())
		home := homeOf(set)
		if home == nil {
			homeless = append(homeless, s)
			continue
		}
		held[home]++
		if risk := p.risk(set); risk > least && !busy(s) {
			if goal := p.around(home, s); goal == nil || p.risk(goal) < risk {
				done = p.send(s, goal) && done
			}
		}
	}

	share := (len(p.shards)*p.size + len(p.eligible) - 1) / len(p.eligible)
	for _, s := range homeless {
		set := p.lookup(s.Replicas)
		fullestTaker := func(c *cell) (replicas int) {
			for _, m := range c.members {
				if !slices.Contains(set, m) {
					replicas = max(replicas, m.replicas)
				}
			}
			return replicas
		}
		home := slices.MinFunc(p.cells, func(a, b *cell) int {
			return cmp.Or(cmp.Compare(held[a]/share, held[b]/share), cmp.Compare(a.missing(set), b.missing(set)), cmp.Compare(fullestTaker(a), fullestTaker(b)))
		})
		if !busy(s) && p.send(s, p.around(home, s)) {
			held[home]++
		} else {
			done = false
		}
	}
	return done
}

// around is the set that would keep a shard if c were its home, or nil for not yet.
func (p *planner) around(c *cell, s *Shard) []*site {
	set := slices.Clone(c.members)
	for len(set) < p.size {
		lender := p.recruit(s, set, p.size)
		if lender == nil {
			return nil
		}
		set = append(set, lender)
	}
	return set
}

// send aims a resting shard at a set, unless that is nil or one of its newcomers is taking all that it may.
// Replicas that stay keep their places in the order of preference, and newcomers get those of the leavers.
func (p *planner) send(s *Shard, set []*site) (begun bool) {
	goal := p.lookup(s.Replicas)
	newcomers := slices.DeleteFunc(slices.Clone(set), func(n *site) bool { return slices.Contains(goal, n) })
	if len(set) != len(goal) || slices.ContainsFunc(newcomers, p.saturated) {
		return false
	}
	slices.SortStableFunc(newcomers, func(a, b *site) int { return cmp.Compare(a.hosts, b.hosts) })
	for i, old := range goal {
		if !slices.Contains(set, old) {
			goal[i], newcomers = newcomers[0], newcomers[1:]
		}
	}
	p.aim(s, goal)
	return true
}

// saturated reports whether as many replicas are on their way to a site as may be.
func (p *planner) saturated(s *site) bool { return s.incoming >= p.Moves }
