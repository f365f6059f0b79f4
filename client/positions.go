package client

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// maxPositions is how many are remembered at least. Twice as many are at most.
const maxPositions = 1 << 14

// positions remembers as of which forced recovery or restore the latest reads gave their positions, so that
// a watch from one can say so. Any other position counts as from before the first, and a node refuses it if there has been one.
type positions struct {
	mu           sync.Mutex
	newer, older map[position]uint32
}

type position struct {
	of ident.Actor
	at uint64
}

func (p *positions) note(of ident.Actor, at uint64, recoveries uint32) {
	if recoveries == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newer == nil || len(p.newer) >= maxPositions {
		p.newer, p.older = map[position]uint32{}, p.newer
	}
	p.newer[position{of, at}] = recoveries
}

func (p *positions) recoveries(of ident.Actor, at uint64) uint32 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.newer[position{of, at}], p.older[position{of, at}])
}
