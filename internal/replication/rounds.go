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
	shortestRound, longestRound = 2 * time.Millisecond, 8 * time.Millisecond
	// busyRatePerCore is how many overlapping writes a second make a node work in the shortest rounds.
	// Without rounds they would take about a fifth of its time.
	busyRatePerCore = 500
)

// rounds decides whether a node is busy, and if so when its proposers are called.
type rounds struct {
	pacer    *pacer
	now      func() time.Time
	busyRate float64

	// Only writes that find another under way are counted, so a lone caller never waits for a round.
	overlaps            atomic.Int64
	commits, commitTime atomic.Int64
	period              atomic.Int64 // zero unless the node is busy

	// The ticker's own.
	since  time.Time
	load   float64       // in multiples of busyRate
	commit time.Duration // the mean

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

// committed notes how long an entry took from its proposal until it was applied.
func (r *rounds) committed(took time.Duration) {
	r.commits.Add(1)
	r.commitTime.Add(int64(took))
}

// review sets the period by the load since it was last called.
func (r *rounds) review() {
	now := time.Now()
	load := float64(r.overlaps.Swap(0)) / max(now.Sub(r.since), tickEvery).Seconds() / r.busyRate
	if load > 0 { // A node that stalls counts few writes, and needs its rounds most just after.
		load = max(load, min(r.load, float64(2*longestRound/shortestRound))*3/4)
	}
	if commits := r.commits.Swap(0); commits > 0 {
		r.commit = time.Duration(r.commitTime.Swap(0) / commits)
	}
	r.since, r.load = now, load
	r.period.Store(int64(roundFor(load, r.commit)))
}

// roundFor doubles the period with the load, but not beyond twice what a commit takes. So callers that wait for
// each answer cannot leave a fast node idle. Up to what a commit takes it doubles anyway: behind a backlog,
// turns come in fewer and larger writes, and the load seems to fall.
func roundFor(load float64, commit time.Duration) time.Duration {
	if load < 1 {
		return 0
	}
	period := shortestRound
	for ; period < longestRound && (load >= 2 && period <= commit || 2*period <= commit); load /= 2 {
		period *= 2
	}
	return period
}
