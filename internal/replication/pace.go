package replication

import (
	"sync"
	"time"
)

// An entry that travels alone costs three fsyncs and four packets, which is far more than the
// work in it. Queues batch by themselves only once something is saturated, so at a few hundred
// entries a second nearly all would travel alone.
//
// So a leader does group commit across all its shards, much as Nagle's algorithm does for TCP.
// An entry that finds nothing under way leaves at once. Those that come meanwhile are in the
// log's tail and in the queues, but wake neither the writer nor a connection until the next batch
// starts. To Raft that is a slow disk and a slow network, so safety is not involved.
//
// Nothing else waits. A heartbeat, a vote or an acknowledgement goes at once, and takes along
// whatever is queued before it.

const (
	// maxBatchWait is the most time from the start of one batch to the start of the next. So a shard
	// with a stalled disk or a distant peer holds the others up for no longer.
	maxBatchWait = 4 * time.Millisecond
	// A batch of fullBatch bytes spreads its cost thinly enough, and waits for nothing.
	fullBatch = 8 << 10
)

// pacer decides when a node's proposals leave. It knows them by serial numbers, from 1.
type pacer struct {
	start func() // sends all that is queued on its way, and does not block

	mu          sync.Mutex
	newest      uint64
	bytes       int    // of those that wait
	first, last uint64 // of the latest batch
	began       time.Time
	applied     uint64        // the highest so far
	pause       time.Duration // from began until the next batch may start
	timer       *time.Timer
	holds       int // calls of together that are running
}

// add notes a proposal that has been queued, and returns its number.
func (p *pacer) add(bytes int) (serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.newest++
	p.bytes += bytes
	p.review()
	return p.newest
}

// done notes that a proposal is applied. The first of a batch stands for all: they went together.
//
// If that was alone, its caller may well be waiting to make the next, and gains nothing from a
// pause. Otherwise the next batch gathers for as long again as this one took. The wait is thus in
// proportion to what a commit takes anyway, on fast machines and on slow ones.
func (p *pacer) done(serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	underWay := p.applied < p.first
	p.applied = max(p.applied, serial)
	if !underWay || serial < p.first {
		return
	}
	if p.pause = 0; p.last > p.first {
		p.pause = min(2*time.Since(p.began), maxBatchWait)
	}
	p.review()
}

// underWay reports whether the latest proposal has yet to be applied.
func (p *pacer) underWay() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.applied < p.newest
}

// together makes one batch of all that is proposed while f runs, and starts it at once: a round has done its waiting.
func (p *pacer) together(f func()) {
	p.mu.Lock()
	p.holds++
	p.mu.Unlock()
	f()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holds--
	p.pause = 0
	p.review()
}

// review starts a batch if one is due, and otherwise sets the timer for it. It needs the lock.
func (p *pacer) review() {
	if p.last == p.newest || p.holds > 0 {
		return
	}
	now := time.Now()
	if wait := p.began.Add(p.pause).Sub(now); wait > 0 && p.bytes < fullBatch {
		p.reviewIn(wait)
		return
	}
	if p.timer != nil {
		p.timer.Stop()
	}
	p.first, p.last, p.bytes, p.began, p.pause = p.last+1, p.newest, 0, now, maxBatchWait
	if p.applied >= p.first { // it went along with something else
		p.pause = 0
	}
	p.start()
}

func (p *pacer) reviewIn(wait time.Duration) {
	if p.timer != nil {
		p.timer.Reset(wait)
		return
	}
	p.timer = time.AfterFunc(wait, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.review()
	})
}
