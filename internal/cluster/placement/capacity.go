package placement

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A copy takes only spare time, but the replica that it makes must keep up with its shard from
// then on, and stays on the disk. So the replicas of absent nodes are rebuilt only as far as the
// others can bear that. A shard that is a replica short still serves, and one on full or overloaded nodes does not.
//
// Spreading and balancing keep to the same room, or they would put there what a repair would not.
// What an operator asks for, by draining or removing a node, is not held back.
const (
	// fullestDisk is how much of the room beyond its reserve a node may have filled after repairs. The rest is for growth and merges.
	fullestDisk = 0.8
	// busiestNode is how much of its processors it may then be expected to use.
	busiestNode = 0.75
)

// Capacity is what replicas cost a node. Each is a share of all that it has.
type Capacity struct {
	// Unmeasured says that nobody knows its room just now. It is given nothing until somebody does.
	Unmeasured     bool
	DiskPerReplica float64 // by the mean of all stores
	DiskUsed       float64 // by its own
	// ProcessorsPerReplica includes hosting, which does not grow with the replicas. So it errs on the safe side.
	ProcessorsPerReplica float64
	Overloaded           bool
}

// wouldFill reports whether one more replica of a shard might be too much for a site's disk.
func (p *planner) wouldFill(s *site) bool {
	p.held.WeighedRoom = true
	c := p.Capacities[s.ID]
	return c.Unmeasured || max(float64(s.replicas+1)*c.DiskPerReplica, c.DiskUsed) > fullestDisk
}

func (p *planner) unmeasured(s *site) bool { return p.Capacities[s.ID].Unmeasured }

// wouldOverload holds back only the repair of a large loss. A small one adds little
// to each node, and a cluster that is always busy must still mend it.
func (p *planner) wouldOverload(s *site) bool {
	c := p.Capacities[s.ID]
	large := len(p.Absent)*massAbsenceShare > len(p.table.Members)
	return large && (c.Overloaded || float64(s.replicas+1)*c.ProcessorsPerReplica > busiestNode)
}

// affordable narrows the candidates for an absent node's replica. If none has the room, a less safe
// place is better than none. Load is waited out instead, since it falls by itself, and so is a missing measurement.
func (p *planner) affordable(s *Shard, candidates, set []*site, size int) []*site {
	if s.ID == ident.Directory || slices.ContainsFunc(candidates, func(c *site) bool { return slices.Contains(s.Replicas, c.ID) }) {
		return candidates // it weighs nothing, or is there already
	}
	roomy := slices.DeleteFunc(slices.Clone(candidates), p.wouldFill)
	if len(roomy) == 0 && !slices.ContainsFunc(candidates, p.unmeasured) {
		roomy = p.safestOf(slices.DeleteFunc(slices.Clone(p.eligible), func(c *site) bool { return p.wouldFill(c) || p.lacksRoom(s, c) }), set, size)
	}
	able := slices.DeleteFunc(slices.Clone(roomy), p.wouldOverload)
	switch {
	case len(able) > 0 || len(candidates) == 0:
	case len(roomy) == 0:
		p.held.note(s, candidates, ShortOfRoom)
	default:
		p.held.note(s, roomy, ShortOfProcessors)
	}
	return able
}

// A Shortage is why a node is given no more replicas.
type Shortage int

// The shortages.
const (
	ShortOfRoom Shortage = iota + 1
	ShortOfProcessors
)

// HeldRepairs are those that are due, and that no node has the capacity for.
type HeldRepairs struct {
	Shards map[ident.Shard]bool
	nodes  map[string]Shortage
	// WeighedRoom says that the plan depended on some node's room, be it only for a move that is no repair.
	WeighedRoom bool
}

func (h *HeldRepairs) note(s *Shard, sites []*site, why Shortage) {
	if h.Shards == nil {
		h.Shards, h.nodes = map[ident.Shard]bool{}, map[string]Shortage{}
	}
	h.Shards[s.ID] = true
	for _, site := range sites {
		h.nodes[site.Name] = why
	}
}

// Nodes names, in order, those that would take the replicas but for a shortage.
func (h HeldRepairs) Nodes(why Shortage) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.nodes)), func(name string) bool { return h.nodes[name] != why })
}
