package placement

import (
	"cmp"
	"slices"
)

// heaviestFirst sorts a copy of the sites by their replicas.
func heaviestFirst(sites []*site) []*site {
	return slices.SortedStableFunc(slices.Values(sites), func(a, b *site) int { return cmp.Compare(b.replicas, a.replicas) })
}

// worthMoving reports whether two loads differ by enough to copy a replica: by
// more than one, and by more than a tenth.
func worthMoving(from, to *site) bool { return from.replicas-to.replicas > max(1, from.replicas/10) }

// balanceReplicas moves replicas from the fullest nodes to the emptiest, never at
// a cost in risk. Each move lowers the sum of the squares of the loads, so the
// moves end, and a newcomer causes no more of them than its share.
func (p *planner) balanceReplicas() {
	kept := p.resting()
	donors := heaviestFirst(p.eligible)
	takers := slices.Clone(donors)
	slices.Reverse(takers)

	// Zones of unequal size stay unequally loaded for good. Finding that out once
	// for each donor and zone, not for each pair of nodes, keeps planning quick.
	type route struct {
		from *site
		zone int
	}
	open := make(map[route]bool)
	mayReach := func(from *site, zone int) bool {
		r := route{from, zone}
		if _, known := open[r]; !known {
			stranger := &site{Member: new(Member), machine: -1, zone: zone}
			open[r] = p.bestToMove(kept[from], from, stranger) != nil
		}
		return open[r]
	}

	// feed starts one move to a site, from the fullest donor that has a suitable shard.
	feed := func(to *site) bool {
		for _, from := range donors {
			if !worthMoving(from, to) {
				break
			}
			if !mayReach(from, to.zone) {
				continue
			}
			if s := p.bestToMove(kept[from], from, to); s != nil {
				goal := p.lookup(s.Replicas)
				goal[slices.Index(goal, from)] = to
				p.aim(s, goal)
				donors = heaviestFirst(donors)
				return true
			}
		}
		return false
	}
	// Takers get one replica each in turn, so that newcomers fill up side by side.
	for len(takers) > 0 {
		takers = slices.DeleteFunc(takers, func(to *site) bool { return to.incoming >= p.Moves || !feed(to) })
	}
}

// resting lists, for each site, its shards that are neither moving nor splitting.
func (p *planner) resting() map[*site][]*Shard {
	kept := make(map[*site][]*Shard)
	for _, s := range p.shards {
		if !busy(s) {
			for _, site := range p.lookup(s.Replicas) {
				kept[site] = append(kept[site], s)
			}
		}
	}
	return kept
}

// bestToMove picks the shard whose move also evens out hosting, and of those one
// that brings the taker few new peers. It is nil if none can move.
func (p *planner) bestToMove(shards []*Shard, from, to *site) (best *Shard) {
	var bestScore int
	var rest []*site
	for _, s := range shards {
		if busy(s) || slices.Contains(s.Replicas, to.ID) {
			continue
		}
		rest = rest[:0]
		for _, n := range s.Replicas {
			if n != from.ID {
				rest = append(rest, p.sites[n])
			}
		}
		if size := len(s.Replicas); p.addedRisk(rest, to, size) > p.addedRisk(rest, from, size) {
			continue
		}
		score := count(rest, func(peer *site) bool { return to.shared[peer] > 0 })
		// Hosting moves with the replica, which is wanted only if from hosts too much.
		if hosting := s.Replicas[0] == from.ID; hosting == (from.hosts > to.hosts+1) {
			score += len(s.Replicas)
		}
		if best == nil || score > bestScore {
			best, bestScore = s, score
		}
	}
	return best
}

// balanceHosts reorders replicas until hosting is as even as their places allow.
// That copies nothing. The node with too little may share no shard with the node
// that has too much, so each node in a chain of peers passes one shard to the next.
func (p *planner) balanceHosts() {
	kept := p.resting()
	for passed := true; passed; {
		passed = false
		least := slices.MinFunc(p.eligible, func(a, b *site) int { return cmp.Compare(a.hosts, b.hosts) }).hosts
		// Whoever was reached by a search that failed has nowhere to pass to either.
		reached := make(map[*site]*Shard)
		for _, from := range slices.SortedStableFunc(slices.Values(p.eligible), func(a, b *site) int { return cmp.Compare(b.hosts, a.hosts) }) {
			if _, hopeless := reached[from]; !hopeless && from.hosts > least+1 && p.passHosting(from, kept, reached) {
				passed = true
				break
			}
		}
	}
}

// passHosting searches breadth first for a site that hosts at least two shards
// fewer than from, and shifts one shard without Heat along each link of the way there.
// It notes in reached the shard by which it came to each site.
func (p *planner) passHosting(from *site, kept map[*site][]*Shard, reached map[*site]*Shard) bool {
	reached[from] = nil
	for queue := []*site{from}; len(queue) > 0; queue = queue[1:] {
		for _, s := range kept[queue[0]] {
			if s.Replicas[0] != queue[0].ID || s.Heat > 0 {
				continue
			}
			for _, to := range p.lookup(s.Replicas[1:]) {
				if _, seen := reached[to]; seen {
					continue
				}
				reached[to] = s
				if to.hosts+1 >= from.hosts {
					queue = append(queue, to)
					continue
				}
				for to != from {
					link := reached[to]
					previous := p.sites[link.Replicas[0]]
					p.prefer(link, 0, slices.Index(link.Replicas, to.ID))
					to = previous
				}
				return true
			}
		}
	}
	return false
}

// balanceHeirs varies the second preference among each host's shards, so that
// when it dies its work falls on many nodes and not on one.
func (p *planner) balanceHeirs() {
	type bequest struct{ host, heir *site }
	left := make(map[bequest]int)
	to := func(s *Shard, i int) bequest { return bequest{p.sites[s.Replicas[0]], p.sites[s.Replicas[i]]} }
	for _, s := range p.shards {
		if len(s.Replicas) > 1 {
			left[to(s, 1)]++
		}
	}
	for _, s := range p.shards {
		for i := 2; i < len(s.Replicas); i++ {
			if now, other := to(s, 1), to(s, i); left[now] > left[other]+1 {
				left[now]--
				left[other]++
				p.prefer(s, 1, i)
			}
		}
	}
}
