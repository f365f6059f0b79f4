package replication

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/transport"
)

// An entry costs its three replicas as much as several turns do, and its syncs and packets cost more again.
// A node that leads many shards pays that for nearly every turn, however busy it is, since each shard by itself is quiet.
//
// So a busy node proposes in rounds. Its proposers keep their commands open until the next, and then all make
// one entry each. Those share a sync, and a packet to each peer. Rounds fall on multiples of their period by the wall
// clock, so that a follower's leaders share its syncs too. A wrong clock costs only that.
//
// To Raft these are proposals that were made a little later, so safety is not involved.

// commitScheduler decides when a node's proposals leave for its disk and its peers: in rounds
// if it is busy, and otherwise as its [pacer] says. Until then their appends are corked.
type commitScheduler struct {
	pacer    pacer
	cork     *transport.Cork
	now      func() time.Time
	busyRate float64

	// Only writes that find another under way are counted, so a lone caller never waits for a round.
	overlaps            atomic.Int64
	commits, commitTime atomic.Int64
	period              atomic.Int64 // zero unless the node is busy

	// The ticker's own.
	since  time.Time
	policy roundPolicy

	gathering atomic.Bool // waiting is not empty
	mu        sync.Mutex
	waiting   []func()
	timer     *time.Timer
}

// newCommitScheduler takes what wakes the writer for the writes that it holds.
func newCommitScheduler(write func(), cork *transport.Cork, now func() time.Time, busyRate int) *commitScheduler {
	start := func() {
		write()
		cork.Flush() // last, since Go runs first what it woke last, and the followers have farther to go
	}
	return &commitScheduler{pacer: pacer{start: start}, cork: cork, now: now, busyRate: float64(busyRate)}
}

// Gathers is to be asked once for each write that comes to a proposer. It reports whether
// that should wait for others to share its entry: see [Lead.AtNextRound].
func (l *Lead) Gathers() bool { return l.g.store.scheduler.gathers() }

func (c *commitScheduler) gathers() bool {
	if c.gathering.Load() || c.pacer.underWay() {
		c.overlaps.Add(1)
	}
	return c.round() != 0
}

// Round is the period of the node's rounds, or zero unless it is busy.
func (l *Lead) Round() time.Duration { return l.g.store.scheduler.round() }

func (c *commitScheduler) round() time.Duration { return time.Duration(c.period.Load()) }

// AtNextRound has propose called once, on another goroutine, within [longestPressedRound]. It must not block.
func (l *Lead) AtNextRound(propose func()) { l.g.store.scheduler.join(propose) }

func (c *commitScheduler) join(propose func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, propose)
	if c.gathering.Swap(true) {
		return
	}
	period := uint64(max(c.period.Load(), int64(shortestRound)))
	if wait := time.Duration(period - uint64(c.now().UnixNano())%period); c.timer == nil {
		c.timer = time.AfterFunc(wait, c.run)
	} else {
		c.timer.Reset(wait)
	}
}

func (c *commitScheduler) run() {
	c.mu.Lock()
	due := c.waiting
	c.waiting = make([]func(), 0, len(due))
	c.gathering.Store(false)
	c.mu.Unlock()
	c.pacer.together(func() {
		for _, propose := range due {
			propose()
		}
	})
}

// proposed notes a proposal whose write and appends are queued, and returns its number.
func (c *commitScheduler) proposed(bytes int) (serial uint64) { return c.pacer.add(bytes) }

// applied notes how long an entry took from its proposal until it was applied.
func (c *commitScheduler) applied(serial uint64, took time.Duration) {
	c.pacer.done(serial)
	c.commits.Add(1)
	c.commitTime.Add(int64(took))
}

// review sets the period by the load since it was last called. It runs at each tick.
func (c *commitScheduler) review(pressed bool) {
	now := time.Now()
	sample := roundSample{
		load:    float64(c.overlaps.Swap(0)) / max(now.Sub(c.since), tickEvery).Seconds() / c.busyRate,
		pressed: pressed,
	}
	if commits := c.commits.Swap(0); commits > 0 {
		sample.commit = time.Duration(c.commitTime.Swap(0) / commits)
	}
	c.since = now
	c.period.Store(int64(c.policy.next(sample)))
}
