package replication

import (
	"os"
	"strconv"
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

const (
	shortestRound, longestRound = 2 * time.Millisecond, 8 * time.Millisecond
	// busyRatePerCore is how many overlapping writes a second make a node work in the shortest rounds.
	// Without rounds they would take about a fifth of its time.
	busyRatePerCore = 500
)

// commitScheduler decides when a node's proposals leave for its disk and its peers: in rounds
// if it is busy, and otherwise as its [pacer] says. Until then their appends are corked.
type commitScheduler struct {
	pacer    pacer
	held     atomic.Bool
	late     *time.Timer
	worked   time.Duration
	used     float64
	cork     *transport.Cork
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

// newCommitScheduler takes what wakes the writer for the writes that it holds.
func newCommitScheduler(write func(), cork *transport.Cork, now func() time.Time, busyRate int) *commitScheduler {
	c := &commitScheduler{cork: cork, now: now, busyRate: float64(busyRate)}
	late := time.AfterFunc(time.Hour, write)
	c.late = late
	c.pacer.start = func() {
		if xLazy > 0 && c.round() != 0 {
			c.held.Store(true)
			late.Reset(time.Millisecond)
		} else {
			write()
		}
		cork.Flush() // last, since Go runs first what it woke last, and the followers have farther to go
	}
	return c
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

// round is the period of the rounds, or zero unless the node is busy.
func (c *commitScheduler) round() time.Duration { return time.Duration(c.period.Load()) }

// AtNextRound has propose called once, on another goroutine, within [longestRound]. It must not block.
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

// review sets the period by the load since it was last called.
func (c *commitScheduler) review(busy func() time.Duration) {
	now := time.Now()
	if busy != nil {
		worked := busy()
		c.used += (min(1, float64(worked-c.worked)/float64(now.Sub(c.since))) - c.used) / 2
		c.worked = worked
	}
	load := float64(c.overlaps.Swap(0)) / max(now.Sub(c.since), tickEvery).Seconds() / c.busyRate
	if load > 0 { // A node that stalls counts few writes, and needs its rounds most just after.
		load = max(load, min(c.load, float64(2*longestRound/shortestRound))*3/4)
	}
	if commits := c.commits.Swap(0); commits > 0 {
		c.commit = time.Duration(c.commitTime.Swap(0) / commits)
	}
	c.since, c.load = now, load
	period := roundFor(load, c.commit)
	if period != 0 && xRound > 0 {
		period = time.Duration(xRound) * time.Millisecond
	}
	if period != 0 && xBusy > 0 {
		period = shortestRound
		for _, step := range []float64{0.35, 0.5, float64(xBusy) / 100} {
			if c.used > step {
				period *= 2
			}
		}
	}
	c.period.Store(int64(period))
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

func experiment(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}

var xLazy, xRound, xBusy = experiment("X_LAZY"), experiment("X_ROUND"), experiment("X_BUSY")
var xFree, xSlots = experiment("X_FREE"), experiment("X_SLOTS")
