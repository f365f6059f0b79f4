package placement

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// worthMoving reports whether two loads differ by enough to copy a replica: by
// more than one, and by more than a sixteenth.
func worthMoving(from, to int) bool { return from-to > max(1, from/16) }

// A copyset is some nodes, and the resting shards that they keep. Any of those is as good to move as another.
type copyset struct {
	sites  []*site
	home   *cell
	shards []*Shard
}

// A move gives one of a copyset's shards to another set of nodes.
type move struct {
	from *copyset
	to   []*site

	donorLoad   int // the mean, over those who give up a replica
	familiarity int // of those who take one, with the rest of the set
}

// A leveller is the planner while it evens out replicas.
type leveller struct {
	*planner
	copysets []*copyset
	moves    []move // those that one taker has to choose from
}

// level moves shards from the fullest cells to the emptiest, and then borrowed replicas from the
// fullest lenders to the emptiest. No move adds risk or leaves a shard without a home. Each lowers
// the sum of the squares of the loads, so the moves end, and a newcomer causes no more than its share.
func (p *planner) level() {
	l := leveller{planner: p, copysets: p.copysets()}
	inTurn(p.cells, func(c *cell) int { return slices.MinFunc(c.members, byReplicas).replicas }, l.feedCell)
	inTurn(p.eligible, func(s *site) int { return s.replicas }, l.feedLender)
}

func byReplicas(a, b *site) int { return cmp.Compare(a.replicas, b.replicas) }

// inTurn feeds each taker once, the lightest first, and again until none takes more. So newcomers fill up side by side.
func inTurn[T any](takers []T, load func(T) int, feed func(T) bool) {
	takers = slices.SortedStableFunc(slices.Values(takers), func(a, b T) int { return cmp.Compare(load(a), load(b)) })
	for len(takers) > 0 {
		takers = slices.DeleteFunc(takers, func(t T) bool { return !feed(t) })
	}
}

func (p *planner) copysets() (all []*copyset) {
	bySites := make(map[[maxReplicas]ident.Node]*copyset)
	for _, s := range p.shards {
		if busy(s) || len(s.Replicas) != p.size {
			continue
		}
		var key [maxReplicas]ident.Node
		copy(key[:], s.Replicas)
		slices.Sort(key[:])
		set := bySites[key]
		if set == nil {
			sites := p.lookup(s.Replicas)
			set = &copyset{sites: sites, home: homeOf(sites)}
			bySites[key], all = set, append(all, set)
		}
		set.shards = append(set.shards, s)
	}
	return all
}

// feedCell starts the best move of a shard to a cell, if there is any. If the cell is
// short, the safest and lightest of the shard's present replicas stay, as its lenders.
func (l *leveller) feedCell(c *cell) bool {
	lightest := slices.MinFunc(c.members, byReplicas)
	var to, lenders []*site
	for _, from := range l.copysets {
		if !worthMoving(slices.MaxFunc(from.sites, byReplicas).replicas, lightest.replicas) {
			continue
		}
		for to = append(to[:0], c.members...); len(to) < l.size; {
			lenders = slices.DeleteFunc(append(lenders[:0], from.sites...), func(s *site) bool { return slices.Contains(to, s) })
			to = append(to, slices.MinFunc(lenders, func(a, b *site) int {
				return cmp.Or(cmp.Compare(l.addedRisk(to, a, l.size), l.addedRisk(to, b, l.size)), byReplicas(a, b))
			}))
		}
		l.consider(from, to)
	}
	return l.startBest()
}

// feedLender starts the best move of a borrowed replica to a site, if there is any.
func (l *leveller) feedLender(taker *site) bool {
	var to []*site
	for _, from := range l.copysets {
		for i, lender := range from.sites {
			if lender.cell != from.home && worthMoving(lender.replicas, taker.replicas) && !slices.Contains(from.sites, taker) {
				to = append(to[:0], from.sites...)
				to[i] = taker
				l.consider(from, to)
			}
		}
	}
	return l.startBest()
}

// consider notes a move if it is possible now, safe and worth its copies.
func (l *leveller) consider(from *copyset, to []*site) {
	var copies, donorLoad, takerLoad int
	for i := range to {
		if donor := from.sites[i]; !slices.Contains(to, donor) {
			donorLoad += donor.replicas
		}
		if taker := to[i]; !slices.Contains(from.sites, taker) {
			if l.saturated(taker) {
				return
			}
			copies, takerLoad = copies+1, takerLoad+taker.replicas
		}
	}
	if copies == 0 || len(from.shards) == 0 || !worthMoving(donorLoad/copies, (takerLoad+copies-1)/copies) || l.risk(to) > l.risk(from.sites) {
		return
	}
	m := move{from: from, to: slices.Clone(to), donorLoad: donorLoad / copies}
	for _, taker := range to {
		if !slices.Contains(from.sites, taker) {
			m.familiarity += taker.familiarity(to)
		}
	}
	l.moves = append(l.moves, m)
}

// startBest chooses among the moves that were noted. It takes from the fullest donor, or from one
// so nearly as full that it would not then need feeding itself, if that makes fewer new peers.
func (l *leveller) startBest() bool {
	moves := l.moves
	if l.moves = l.moves[:0]; len(moves) == 0 {
		return false
	}
	byLoad := func(a, b move) int { return cmp.Compare(a.donorLoad, b.donorLoad) }
	fullest := slices.MaxFunc(moves, byLoad).donorLoad
	moves = slices.DeleteFunc(moves, func(m move) bool { return worthMoving(fullest, m.donorLoad-1) })
	best := slices.MaxFunc(moves, func(a, b move) int { return cmp.Or(cmp.Compare(a.familiarity, b.familiarity), byLoad(a, b)) })

	s := best.from.shards[0]
	best.from.shards = best.from.shards[1:]
	return l.send(s, best.to)
}
