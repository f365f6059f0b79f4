package replication

import (
	"sync"
	"sync/atomic"
	"time"
)

// An entry costs its three replicas as much as several turns do, and its syncs and packets cost more again.
// A node that leads many shards pays that for nearly every turn, however busy it is, since each shard by itself is quiet.
//
// So a busy node proposes in rounds. Its proposers keep their commands open until the next, and then all make
// one entry each. Those share a sync, and a packet to each peer. Rounds fall on multiples of their period by the wall
// clock, so that a follower's leaders share its syncs too. A wrong clock costs only that.
//
// To Raft these are proposals that were made a little later, so safety is not involved.

const (
	shortestRound, longestRound = 2 * time.Millisecond, 4 * time.Millisecond
	// busyRatePerCore is how many overlapping writes a second make a node work in the shortest rounds.
	// Without rounds they would take about a third of its time. The period doubles with the rate.
	busyRatePerCore = 700
)

// rounds decides whether a node is busy, and if so when its proposers are called.
type rounds struct {
	pacer    *pacer
	now      func() time.Time
	busyRate float64

	// Only writes that find another under way are counted, so a lone caller never waits for a round.
	overlaps atomic.Int64
	since    time.Time    // the ticker's own
	period   atomic.Int64 // zero unless the node is busy

	gathering atomic.Bool // waiting is not empty
	mu        sync.Mutex
	waiting   []func()
	timer     *time.Timer
}

// Gathers is to be asked once for each write that comes to a proposer. It reports whether
// that should wait for others to share its entry: see [Lead.AtNextRound].
func (l *Lead) Gathers() bool {
	r := &l.g.store.rounds
	if r.gathering.Load() || r.pacer.underWay() {
		r.overlaps.Add(1)
	}
	return r.period.Load() != 0
}

// AtNextRound has propose called once, on another goroutine, within [longestRound]. It must not block.
func (l *Lead) AtNextRound(propose func()) { l.g.store.rounds.join(propose) }

func (r *rounds) join(propose func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, propose)
	if r.gathering.Swap(true) {
		return
	}
	period := uint64(max(r.period.Load(), int64(shortestRound)))
	if wait := time.Duration(period - uint64(r.now().UnixNano())%period); r.timer == nil {
		r.timer = time.AfterFunc(wait, r.run)
	} else {
		r.timer.Reset(wait)
	}
}

func (r *rounds) run() {
	r.mu.Lock()
	due := r.waiting
	r.waiting = make([]func(), 0, len(due))
	r.gathering.Store(false)
	r.mu.Unlock()
	r.pacer.together(func() {
		for _, propose := range due {
			propose()
		}
	})
}

// review sets the period by the load since it was last called.
func (r *rounds) review() {
	now := time.Now()
	rate := float64(r.overlaps.Swap(0)) / max(now.Sub(r.since), tickEvery).Seconds()
	r.since = now
	r.period.Store(int64(roundFor(rate / r.busyRate)))
}

func roundFor(timesBusy float64) (period time.Duration) {
	for ; timesBusy >= 1 && period < longestRound; timesBusy /= 2 {
		period = max(2*period, shortestRound)
	}
	return period
}
