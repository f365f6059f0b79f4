package placement

import (
	"cmp"
	"slices"
)

// Replicas are evened out one at a time, and each move could bring its taker two new
// peers. Unchecked, a cluster that grew would end with five times the peers that it would
// have been founded with. Nothing is copied for the sake of peers alone, but of the
// many moves that would even the load equally well, the one is made that does most for them.

// heaviestFirst sorts a copy of the sites by their replicas.
func heaviestFirst(sites []*site) []*site {
	return slices.SortedStableFunc(slices.Values(sites), func(a, b *site) int { return cmp.Compare(b.replicas, a.replicas) })
}

// worthMoving reports whether two loads differ by enough to copy a replica: by
// more than one, and by more than a tenth.
func worthMoving(from, to int) bool { return from-to > max(1, from/10) }

// A move gives one site's replica of a shard to another.
type move struct {
	shard *Shard
	from  *site
	gain  float64 // only to choose between moves
}

// A leveller is the planner while it evens out replicas.
type leveller struct {
	*planner
	kept   map[*site][]*Shard
	donors []*site // heaviest first
	open   map[route]bool

	peers  int // that each site should have
	enough int // shards for two peers to share, if it had those
}

type route struct {
	from *site
	zone int
}

// balanceReplicas moves replicas from the fullest nodes to the emptiest, never at
// a cost in risk. Each move lowers the sum of the squares of the loads, so the
// moves end, and a newcomer causes no more of them than its share.
func (p *planner) balanceReplicas() {
	l := leveller{planner: p, kept: p.resting(), donors: heaviestFirst(p.eligible), open: make(map[route]bool)}
	size := p.table.Copies(1)
	l.peers = max(1, min(p.active-1, DefaultPeers(p.active, size)))
	l.enough = 1 + len(p.shards)*size*(size-1)/max(1, p.active*l.peers)

	// Takers get one replica each in turn, so that newcomers fill up side by side.
	takers := slices.Clone(l.donors)
	slices.Reverse(takers)
	for len(takers) > 0 {
		takers = slices.DeleteFunc(takers, func(to *site) bool { return to.incoming >= p.Moves || p.LowDisk[to.ID] || !l.feed(to) })
	}
}

// feed starts the best move to a site, if there is any. It considers the fullest donor that
// can give, and those that have a peer in common with the site and are so nearly as full
// that they would not then need feeding themselves.
func (l *leveller) feed(to *site) bool {
	near := to.peersOfPeers()
	var best move
	var fullest int
	for _, from := range l.donors {
		if !worthMoving(from.replicas, to.replicas) || worthMoving(fullest, from.replicas-1) {
			break
		}
		if best.shard != nil && !near[from] || !l.mayReach(from, to.zone) {
			continue
		}
		if m := l.bestMove(from, to); m.shard != nil && (best.shard == nil || m.gain > best.gain) {
			best, fullest = m, max(fullest, from.replicas)
		}
	}
	if best.shard == nil || l.wouldFill(to) {
		return false
	}
	goal := l.lookup(best.shard.Replicas)
	goal[slices.Index(goal, best.from)] = to
	l.aim(best.shard, goal)
	l.donors = heaviestFirst(l.donors)
	return true
}

func (s *site) peersOfPeers() map[*site]bool {
	near := make(map[*site]bool)
	for peer := range s.shared {
		for next := range peer.shared {
			near[next] = true
		}
	}
	return near
}

// mayReach reports whether a donor has anything for a zone. Zones of unequal size stay
// unequally loaded for good, and to find that out for each pair of nodes would be slow.
func (l *leveller) mayReach(from *site, zone int) bool {
	r := route{from, zone}
	if _, known := l.open[r]; !known {
		l.open[r] = l.bestMove(from, &site{Member: new(Member), machine: -1, zone: zone}).shard != nil
	}
	return l.open[r]
}

// bestMove is the one between two sites that relieves most strain. It has no shard if none can move.
func (l *leveller) bestMove(from, to *site) (best move) {
	var rest []*site
	for _, s := range l.kept[from] {
		if busy(s) || slices.Contains(s.Replicas, to.ID) || l.Unreached[Newcomer{s.ID, to.ID}] {
			continue
		}
		rest = rest[:0]
		for _, n := range s.Replicas {
			if n != from.ID {
				rest = append(rest, l.sites[n])
			}
		}
		if size := len(s.Replicas); l.addedRisk(rest, to, size) > l.addedRisk(rest, from, size) {
			continue
		}
		m := move{shard: s, from: from}
		for _, peer := range rest {
			m.gain += l.strain(from, peer, from.shared[peer]) - l.strain(to, peer, to.shared[peer]+1)
		}
		// Hosting moves with the replica, which is wanted only if from hosts too much.
		if hosting := s.Replicas[0] == from.ID; hosting == (from.hosts > to.hosts+1) {
			m.gain += 0.01 // to break a tie
		}
		if best.shard == nil || m.gain > best.gain {
			best = m
		}
	}
	return best
}

// strain is what it costs for two sites to share an nth shard. The first makes them peers
// and costs most, up to twice as much if they have too many already. Later ones cost less
// and less, so that strong ties grow and weak ones die out. But past enough it is dear
// again, or a node would end with just two peers to take all its work.
func (l *leveller) strain(a, b *site, nth int) float64 {
	if nth > l.enough {
		return 1
	}
	crowding := min(max(len(a.shared)+len(b.shared), 2*l.peers), 4*l.peers)
	return float64(crowding) / float64(2*l.peers*nth)
}
