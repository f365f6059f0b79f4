package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// passing lets claims that wait go ahead of the line, the smallest first, so that none waits for
// all the larger ones before it. Together they may hold the quarter of the budget that no one
// claim can need. So the first in line fits, at the latest, when those who did not pass are done.
type passing struct {
	held atomic.Int64

	mu      sync.Mutex
	joined  uint64
	waiting []*passer // by what they are sure to need, and then by number
}

// passer is a claim that is in the line too, and takes whichever turn comes first.
type passer struct {
	claim  *Claim
	bytes  int
	sure   int // of those
	number uint64
	passed chan struct{} // closed once the claim has its bytes
}

func (p *passer) compare(q *passer) int {
	return cmp.Or(cmp.Compare(p.sure, q.sure), cmp.Compare(p.number, q.number))
}

func (ps *passing) join(c *Claim, bytes, sure int) *passer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.joined++
	p := &passer{claim: c, bytes: bytes, sure: sure, number: ps.joined, passed: make(chan struct{})}
	i, _ := slices.BinarySearchFunc(ps.waiting, p, (*passer).compare)
	ps.waiting = slices.Insert(ps.waiting, i, p)
	return p
}

// leave reports whether p, which may be nil, has passed meanwhile.
func (ps *passing) leave(p *passer) bool {
	if p == nil {
		return false
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	i, waits := slices.BinarySearchFunc(ps.waiting, p, (*passer).compare)
	if waits {
		ps.waiting = slices.Delete(ps.waiting, i, i+1)
	}
	return !waits
}

// spare is what the largest claim leaves.
func (b *Budget) spare() int64 { return b.limit / 4 }

// letPass is called by the first in line, which every release and every new passer wakes.
// It asks nothing about holders, since their other claims would end without waking it.
func (b *Budget) letPass() {
	ps := &b.passing
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for len(ps.waiting) > 0 {
		p := ps.waiting[0]
		if ps.held.Load()+int64(p.bytes) > b.spare() || !p.claim.takeLeaving(p.bytes, 0) {
			return
		}
		ps.held.Add(int64(p.bytes))
		p.claim.passed = p.bytes > 0
		ps.waiting[0], ps.waiting = nil, ps.waiting[1:]
		close(p.passed)
	}
}
