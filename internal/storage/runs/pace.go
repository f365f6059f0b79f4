package runs

import (
	"context"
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
	idleRate = 2 << 20
	// mostCredit is the largest burst.
	mostCredit = 192 << 10
	paceRest   = 5 * time.Millisecond
)

type pacer struct {
	credit  int64
	applied int64 // as last counted
	at      time.Time
}

// spend waits until so many merges have earned those bytes.
func (p *pacer) spend(ctx context.Context, bytes int64, merges int, applied func() int64) {
	for {
		total, now := applied(), time.Now()
		earned := (total-p.applied)*int64(merges)/appliedPerByte + int64(min(now.Sub(p.at), time.Second).Seconds()*idleRate)
		p.credit, p.applied, p.at, bytes = min(p.credit+earned, mostCredit)-bytes, total, now, 0
		if p.credit >= 0 || !wake.After(ctx, paceRest) {
			return
		}
	}
}

// NewPace returns what spreads some other rewriting like one merge. It is called with the bytes that are about to be written.
func NewPace(applied func() int64) func(bytes int) {
	p := new(pacer)
	return func(bytes int) { p.spend(context.Background(), int64(bytes), 1, applied) }
}

// pace lets merges hurry while they are behind, or a purge waits for its turns.
func (s *Store) pace(ctx context.Context, bytes int64) {
	if s.Debt() == 0 && !s.purging.Load() {
		s.pacer.spend(ctx, bytes, len(s.merges), s.cfg.Applied)
	}
}
