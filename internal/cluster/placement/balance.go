package placement

import (
	"cmp"
	"slices"
)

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
// fewer than from, and shifts one shard along each link of the way there.
// It notes in reached the shard by which it came to each site.
func (p *planner) passHosting(from *site, kept map[*site][]*Shard, reached map[*site]*Shard) bool {
	reached[from] = nil
	for queue := []*site{from}; len(queue) > 0; queue = queue[1:] {
		for _, s := range kept[queue[0]] {
			if s.Replicas[0] != queue[0].ID {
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

// balanceSuccessors varies the second preference among each host's shards, so that
// when it dies its work falls on many nodes and not on one.
func (p *planner) balanceSuccessors() {
	type succession struct{ host, successor *site }
	left := make(map[succession]int)
	to := func(s *Shard, i int) succession { return succession{p.sites[s.Replicas[0]], p.sites[s.Replicas[i]]} }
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
