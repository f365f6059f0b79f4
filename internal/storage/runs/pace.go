package runs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Merges are spread over the writes that cause them, so that they take a steady small share of a
// processor, and not all of one for seconds. A merge that is too slow is joined by the next, and so the pace rises.
const (
	// appliedPerByte is how many bytes must be applied for each merge under way to earn one.
	// A small turn's history or receipt is about an eighth of what it applies.
	appliedPerByte = 4
	// idleRate is what merges earn in a second besides.
	idleRate = 16 << 20
	// firstCredit is the burst with which work begins.
	firstCredit = 2 << 20
	paceRest    = 5 * time.Millisecond
)

// pacer is safe for concurrent use.
type pacer struct {
	applied func() int64
	most    int64        // credit that it keeps, while a merge is under way
	credit  atomic.Int64 // earned, and not yet spent

	mu      sync.Mutex
	counted int64 // what applied last said
	at      time.Time
}

// earn brings the credit up to date, with so many merges under way, and takes some bytes off it.
func (p *pacer) earn(merges int, spent int64) (credit int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	total, now := p.applied(), time.Now()
	earned := (total - p.counted) * int64(merges) / appliedPerByte
	earned += int64(min(now.Sub(p.at), time.Second).Seconds() * idleRate)
	most := p.most
	if merges == 0 {
		most = firstCredit
	}
	p.counted, p.at = total, now
	p.credit.Store(min(p.credit.Load()+earned, most) - spent)
	return p.credit.Load()
}

// spend waits until those bytes are earned.
func (p *pacer) spend(ctx context.Context, bytes int64, merges int) {
	for p.earn(merges, bytes) < 0 && wake.After(ctx, paceRest) {
		bytes = 0
	}
}

// NewPace returns what spreads some other rewriting like one merge. It is called with the bytes that are about to be written.
func NewPace(applied func() int64) func(bytes int) {
	p := &pacer{applied: applied, most: firstCredit}
	return func(bytes int) { p.spend(context.Background(), int64(bytes), 1) }
}

// Merges may fall behind their pace by one slack, which lets a burst of requests go first. Beyond it they
// are late, and beyond two, one goroutine is too little for them. What they owe beyond three is forgiven.
const lateSlacks, sharedSlacks, mostSlacks = 1, 2, 3

func (c *Config) slack() int64 { return max(c.FileBytes/4, 2*firstCredit) }

// Late reports whether the merges have put off all that they can. They should then wait for nothing but the device.
func (s *Store) Late() bool { return s.behindBy(lateSlacks) }

func (s *Store) behindBy(slacks int64) bool {
	return s.Debt() > 0 || s.pacer.credit.Load() >= slacks*s.cfg.slack()
}

// pace lets merges hurry while there is a debt, or a purge waits for its turns.
func (s *Store) pace(ctx context.Context, bytes int64) {
	if s.Debt() == 0 && !s.purging.Load() {
		s.pacer.spend(ctx, bytes, len(s.merges))
	} else if s.pacer.credit.Load() > 0 {
		s.pacer.earn(len(s.merges), bytes)
	}
}
