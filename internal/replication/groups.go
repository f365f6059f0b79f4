package replication

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// groupSet is a node's open replicas.
type groupSet struct {
	mu      sync.RWMutex
	byShard map[ident.Shard]*group
}

func (s *groupSet) add(g *group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byShard[g.shard] = g
}

func (s *groupSet) remove(g *group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byShard, g.shard)
}

func (s *groupSet) get(shard ident.Shard) *group {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byShard[shard]
}

// all lists the replicas by shard.
func (s *groupSet) all() []*group {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.byShard), func(a, b *group) int { return cmp.Compare(a.shard, b.shard) })
}

func (s *groupSet) count() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.byShard)
}

// share is one replica's part of a budget.
func (s *groupSet) share(bytes int) int { return bytes / max(s.count(), 1) }

// overlapping finds a replica of another shard that covers some of d's slices.
func (s *groupSet) overlapping(d Descriptor) *group {
	for {
		groups := s.all()
		for _, g := range groups {
			if g.shard != d.Shard && g.status().Range.Overlaps(d.Range) {
				return g
			}
		}
		if s.count() == len(groups) {
			return nil
		}
		// A split moved slices to a replica that the list lacked.
	}
}
