package replication

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// The admission queue gives background work every moment that is idle. But a node whose processors are never idle
// keeps each step of a commit waiting, and collects more garbage. So a busy host also limits the bytes that it copies
// in the background: pieces of its logs that no commit waits for, and snapshots either way.
//
// Snapshots queue for a few places. So while commits wait for one, neither of its nodes limits any.

const (
	// leastCopyRate, in bytes a second for each processor, takes about a thirtieth of that one's time.
	leastCopyRate = 3 << 20
	// copyLead is how many times as fast as a node writes it may copy, so that every catch-up ends. Two of five replicas may be behind.
	copyLead = 2.5
	// maxCopyPause keeps one large entry from making the copies behind it time out.
	maxCopyPause = 250 * time.Millisecond
	// urgentFor is how long the word holds that commits wait for a snapshot.
	urgentFor = 2 * time.Duration(beat) * tickEvery
)

// throttle is that limit.
type throttle struct {
	proposed atomic.Int64 // bytes, since the last review

	awaited atomic.Int64 // the tick until which commits are known to wait for a snapshot from this node

	reviewed time.Time // the ticker's own

	mu     sync.Mutex
	rate   float64   // bytes a second, or zero for no limit
	free   time.Time // when all that was copied is paid for
	lifted time.Time // until then there is no limit
}

// review runs at each beat. A node that is busy with nothing but copies hosts no load, and has no limit.
func (t *throttle) review(pressed, hostsLoad bool) {
	now := time.Now()
	written := float64(t.proposed.Swap(0)) / now.Sub(t.reviewed).Seconds()
	t.reviewed = now

	t.mu.Lock()
	defer t.mu.Unlock()
	t.rate = 0
	if pressed && hostsLoad {
		t.rate = max(copyLead*written, float64(leastCopyRate*runtime.GOMAXPROCS(0)))
	}
}

// lift ends the limit for a time.
func (t *throttle) lift(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if until := time.Now().Add(d); until.After(t.lifted) {
		t.lifted = until
	}
}

// watchNeed lifts the limit whenever the group waits for the replica that is being sent a snapshot, until ctx ends.
func (g *group) watchNeed(ctx context.Context, id uint64) {
	for s := g.store; ; {
		g.do(func() {
			if g.needs(id, 0) {
				s.throttle.awaited.Store(int64(s.now() + 2*beat))
				s.throttle.lift(urgentFor)
			}
		})
		if !wake.After(ctx, urgentFor/2) {
			return
		}
	}
}

func (s *Store) copyIsAwaited() bool { return int64(s.now()) < s.throttle.awaited.Load() }

// wait returns when so many bytes may be copied, or ctx has ended.
func (t *throttle) wait(ctx context.Context, bytes int) {
	if pause := t.charge(bytes); pause > 0 {
		wake.After(ctx, pause)
	}
}

// charge returns how long it is until all earlier bytes are paid for. A negative one corrects an estimate.
func (t *throttle) charge(bytes int) (pause time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if t.rate == 0 || now.Before(t.lifted) {
		return 0
	}
	pause = max(t.free.Sub(now), 0)
	t.free = now.Add(pause + min(time.Duration(float64(bytes)/t.rate*float64(time.Second)), maxCopyPause))
	return pause
}
