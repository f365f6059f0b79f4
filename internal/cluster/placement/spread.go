package placement

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A site is a member, with a tally of what a layout gives it. Tallies follow the
// shards' goals, so that a move under way is not planned a second time.
type site struct {
	*Member
	machine, zone int // numbered, for quick comparison

	replicas int
	hosts    int           // shards that prefer it, stand-ins aside
	incoming int           // replicas being copied to it
	shared   map[*site]int // with each peer, the number of shards that both keep
}

// A layout is the roster seen as failure domains, and the load on each member.
type layout struct {
	sites    map[ident.Node]*site // retired members too
	eligible []*site              // those that may take replicas, in order of seat
	zones    int
	larger   int // the zone with the most members

	// The sets that freshSet has given a member on a machine, and on both of two.
	drawn    map[int]int
	together map[[2]int]int
}

func newLayout(t *Table, willing func(ident.Node) bool) *layout {
	l := &layout{sites: make(map[ident.Node]*site), drawn: make(map[int]int), together: make(map[[2]int]int)}
	machines, zones := make(numbering), make(numbering)
	population := make(map[int]int)
	for _, list := range [][]Member{t.Members, t.Retired} {
		for i := range list {
			m := &list[i]
			s := &site{Member: m, machine: machines.of(m.Machine), zone: zones.of(m.Zone), shared: make(map[*site]int)}
			l.sites[m.ID] = s
			if m.State != Active {
				continue
			}
			population[s.zone]++
			if willing(m.ID) {
				l.eligible = append(l.eligible, s)
			}
		}
	}
	l.zones = len(population)
	for zone := range len(zones) { // a tie goes to the zone of the lowest seat
		if population[zone] > population[l.larger] {
			l.larger = zone
		}
	}
	return l
}

type numbering map[string]int

func (n numbering) of(name string) int {
	if _, ok := n[name]; !ok {
		n[name] = len(n)
	}
	return n[name]
}

func (l *layout) lookup(nodes []ident.Node) []*site {
	set := make([]*site, len(nodes))
	for i, n := range nodes {
		set[i] = l.sites[n]
	}
	return set
}

func ids(set []*site) []ident.Node {
	nodes := make([]ident.Node, len(set))
	for i, s := range set {
		nodes[i] = s.ID
	}
	return nodes
}

// without returns a copy of set that lacks its i'th member.
func without(set []*site, i int) []*site { return slices.Concat(set[:i], set[i+1:]) }

// tally adds n shards that are kept by set; n may be negative.
func tally(set []*site, n int) {
	for _, a := range set {
		a.replicas += n
		for _, b := range set {
			if a != b {
				if a.shared[b] += n; a.shared[b] == 0 {
					delete(a.shared, b)
				}
			}
		}
	}
}

// All rules for where replicas may go are summed up in one number, the risk of a set
// of them. Each weight outweighs any sum of those below it, so a cluster that cannot
// meet every wish, such as one that runs on a single machine, gives up the least
// important first.
const (
	riskMachineMajority = 100_000 // losing one machine would lose the majority
	riskZoneMajority    = 2_000   // so would losing one of three zones, or the smaller of two
	riskSharedMachine   = 100
	riskSharedZone      = 1
)

// addedRisk is what c adds to the risk of set, in a group that will have size
// replicas. It never falls as set grows, so as long as machines lie within
// zones, taking the least at each step reaches the least risk there is.
func (l *layout) addedRisk(set []*site, c *site, size int) int {
	var machine, zone int
	for _, s := range set {
		if s.machine == c.machine {
			machine++
		}
		if s.zone == c.zone {
			zone++
		}
	}
	spare := (size - 1) / 2 // replicas that the group can do without
	risk := riskMachineMajority*max(0, machine+1-spare) + riskSharedMachine*machine
	// With two zones one must hold the majority. It is always the larger, so that
	// losing the smaller loses nothing.
	switch {
	case l.zones > 2:
		risk += riskZoneMajority*max(0, zone+1-spare) + riskSharedZone*zone
	case l.zones == 2 && c.zone != l.larger:
		risk += riskZoneMajority * max(0, zone+1-spare)
	case l.zones == 2:
		risk += riskSharedZone * max(0, zone+1-(size-spare))
	}
	return risk
}

func (l *layout) risk(set []*site) (risk int) {
	for i, s := range set {
		risk += l.addedRisk(set[:i], s, len(set))
	}
	return risk
}

// safest lists the eligible sites that would add the least risk to set.
func (l *layout) safest(set []*site, size int) []*site { return l.safestOf(l.eligible, set, size) }

func (l *layout) safestOf(candidates, set []*site, size int) (best []*site) {
	var least int
	for _, c := range candidates {
		if slices.Contains(set, c) {
			continue
		}
		switch risk := l.addedRisk(set, c, size); {
		case best == nil || risk < least:
			best, least = append(best[:0], c), risk
		case risk == least:
			best = append(best, c)
		}
	}
	return best
}

// familiarity is the number of times that c already shares a shard with one of set.
func (c *site) familiarity(set []*site) (n int) {
	for _, s := range set {
		n += s.shared[c]
	}
	return n
}

// freshSet picks size sites: the safest, of those the least loaded, and of those
// strangers to each other. There must be that many eligible.
//
// Last, their machines should be strangers too. Otherwise the nodes of three machines would
// have nearly all their shards in common. One lost machine would then load the other two by
// half as much again, and if all three were slow, no healthy replica could host for them.
func (l *layout) freshSet(size int) []*site {
	var set []*site
	for len(set) < size {
		next := slices.MinFunc(l.safest(set, size), func(a, b *site) int {
			if a.replicas != b.replicas {
				return cmp.Compare(a.replicas, b.replicas)
			}
			return cmp.Or(
				cmp.Compare(a.familiarity(set), b.familiarity(set)),
				cmp.Compare(l.overlap(a, set), l.overlap(b, set)),
				cmp.Compare(l.drawn[a.machine], l.drawn[b.machine]), // or the last sets could choose only among a few machines
			)
		})
		for _, s := range set {
			l.together[[2]int{s.machine, next.machine}]++
			l.together[[2]int{next.machine, s.machine}]++
		}
		l.drawn[next.machine]++
		set = append(set, next)
	}
	return set
}

// overlap is how often c's machine has been put in a set with those of this one.
func (l *layout) overlap(c *site, set []*site) (n int) {
	for _, s := range set {
		n += l.together[[2]int{c.machine, s.machine}]
	}
	return n
}
