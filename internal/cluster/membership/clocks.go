package membership

import (
	"cmp"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// clocksKept is how many other machines' wall clocks a node remembers: those that answered last.
const clocksKept = 6

// setBack is how far a clock must have gone backwards to be overruled by the time that had been reached. One
// that merely falls behind may be right: ours may run fast, or be slewed, and then our [clock] does too.
const setBack = 2 * time.Second

// clockWait is how long after its first lease a node's timers wait to hear another machine's clock. No answer that counts takes longer.
const clockWait = leaseTerm + 2*beatInterval

// wallClocks tells the time of day so that one machine's wrong clock does not matter.
//
// Every answer to a beat has the peer's wall clock, which it read after we asked and
// before we heard. That bounds the peer's time from both sides, and the bounds move on by
// our monotonic clock, which no step of a wall clock touches. So a step of our own is
// overruled at once, and a peer that has died keeps its vote.
//
// Each machine has one vote, however many nodes run on it. A peer whose bounds
// contain our own time votes for that, so where the clocks agree nothing is changed.
// But the bounds are as wide as the answer was slow, and can hide that we are ahead. So
// on whether a timer is due, a peer votes for the earliest time that its last answer allows.
//
// Two votes decide nothing. But the one peer may remember a third machine, which died before we
// started, so its median is then a third vote. That is never passed on, so no error can go round.
// Failing that, the time cannot be earlier than one that had been reached before, so a clock that is behind that holds nothing up.
type wallClocks struct {
	readings atomic.Pointer[[]reading] // oldest first; replaced whole
	passed   atomic.Pointer[timeBound] // nil until there is one

	alone       atomic.Bool  // no seat is on another machine
	firstLeased atomic.Int64 // an instant, or never
}

// timeBound says that a time of day, in Unix nanoseconds, had come by an instant.
type timeBound struct {
	wall int64
	at   instant
}

// by is a time that has come by a later instant, even if our [clock] runs 240 millionths fast.
func (b *timeBound) by(now instant) int64 {
	since := int64(now.since(b.at))
	return b.wall + since - since>>12
}

// reading says that a machine's wall clock, in Unix nanoseconds, is from least to most more than our [clock].
type reading struct {
	machine     string
	least, most int64
	// floor is least by the last answer alone. Earlier ones are carried on by our clock, which may run fast.
	floor int64
	// If hasMedian, the median of the clocks that the machine has read is that much more than its own.
	hasMedian bool
	toMedian  int64
}

// vote is the time by a clock that is off from the reading's by that much.
func (r reading) vote(off, own int64, before, after instant) int64 {
	if least := r.least + off + int64(before); own < least || own > r.most+off+int64(after) {
		return least
	}
	return own
}

// floorVote is the same for a time that must not be early.
func (r reading) floorVote(off, _ int64, before, _ instant) int64 {
	return r.floor + off + int64(before)
}

// A voter is [reading.vote] or [reading.floorVote].
type voter func(r reading, off, own int64, before, after instant) int64

func (w *wallClocks) load() []reading {
	if p := w.readings.Load(); p != nil {
		return *p
	}
	return nil
}

// note takes in an answer. It and keep are not called at the same time.
func (w *wallClocks) note(machine string, wall, median int64, asked, heard instant) {
	r := reading{machine, wall - int64(heard), wall - int64(asked), wall - int64(heard), median != 0, median - wall}
	next := make([]reading, 0, clocksKept+1)
	for _, old := range w.load() {
		if old.machine != machine {
			next = append(next, old)
		} else if old.least <= r.most && r.least <= old.most { // no step, so a slow answer need not blur what is known
			r.least, r.most = max(r.least, old.least), min(r.most, old.most)
		}
	}
	next = append(next, r)
	next = next[max(len(next)-clocksKept, 0):]
	w.readings.Store(&next)
}

// keep forgets the machines that have no seat.
func (w *wallClocks) keep(seats []Seat, self Member) {
	w.alone.Store(!slices.ContainsFunc(seats, func(s Seat) bool { return s.apartFrom(self) }))
	next := slices.DeleteFunc(slices.Clone(w.load()), func(r reading) bool {
		return !slices.ContainsFunc(seats, func(s Seat) bool { return s.machine() == r.machine })
	})
	w.readings.Store(&next)
}

// middle returns the lower and the upper median of the votes, which differ only if those are even in number.
// Our own wall clock was read between before and after.
func (w *wallClocks) middle(vote voter, own int64, before, after instant) (lower, upper int64) {
	readings, votes := w.load(), append(make([]int64, 0, clocksKept+1), own)
	for _, r := range readings {
		votes = append(votes, vote(r, 0, own, before, after))
	}
	if len(readings) == 1 && readings[0].hasMedian {
		votes = append(votes, vote(readings[0], readings[0].toMedian, own, before, after))
	}
	slices.Sort(votes)
	if passed := w.passed.Load(); len(votes) == 2 && passed != nil && votes[0] < passed.wall-int64(setBack) {
		// Not simply the later one: if a sound clock has been set back a little, that may be a day ahead.
		votes[0] = min(max(votes[0], passed.by(before)), votes[1])
	}
	return votes[(len(votes)-1)/2], votes[len(votes)/2]
}

// machine names the seat's wall clock.
func (s Seat) machine() string {
	if s.Machine == "" {
		return s.ID.String()
	}
	return s.Machine
}

// apartFrom reports whether the seat is taken, by a node with another wall clock.
func (s Seat) apartFrom(m Member) bool { return s.ID != 0 && s.ID != m.ID && s.machine() != m.Machine }

// unheard reports whether there are other machines, and none has told its time.
func (w *wallClocks) unheard() bool { return len(w.load()) == 0 && !w.alone.Load() }

// Time gives two readings of the time of day. now is this node's clock, unless most machines
// contradict that. reached is never later, and is a time that most of their clocks have surely reached:
// of two clocks that differ, nobody can tell which is right, and a timer must wait for both.
// It lags the others by as long as their last answers were on the way, and so it can go backwards.
func (m *Membership) Time() (now, reached time.Time) {
	now, earlier := m.likelyTimes()
	if reached = m.surelyReached(); reached.Before(earlier) {
		return now, reached
	}
	return now, earlier
}

// TimerTime is the time for a timer's turn. Of two clocks that differ it is the earlier, so that no beat is skipped.
// But it does not lag, which would shorten the delays that the turn sets.
func (m *Membership) TimerTime() time.Time {
	_, earlier := m.likelyTimes()
	return earlier
}

func (m *Membership) likelyTimes() (now, earlier time.Time) {
	before := m.clock.now()
	wall := m.cfg.Env.Now()
	own := wall.UnixNano()
	lower, upper := m.wallClocks.middle(reading.vote, own, before, m.clock.now())
	if lower == own && upper == own {
		return wall, wall
	}
	return time.Unix(0, min(max(own, lower), upper)), time.Unix(0, lower)
}

func (m *Membership) surelyReached() time.Time {
	w, before := &m.wallClocks, m.clock.now()
	// A lease can come through a node on this machine, whose clock proves nothing.
	if leased := instant(w.firstLeased.Load()); w.unheard() && (leased == never || before.since(leased) < clockWait) {
		return time.Unix(0, 0)
	}
	lower, _ := w.middle(reading.floorVote, m.cfg.Env.Now().UnixNano(), before, before)
	return time.Unix(0, lower)
}

// clocksToAsk lists nodes on other machines while timers wait for their time, which chance
// might not pick soon enough. It prefers those that were heard of last. The caller holds mu.
func (m *Membership) clocksToAsk(now instant) (peers []netip.AddrPort) {
	if !m.wallClocks.unheard() || now.since(instant(m.wallClocks.firstLeased.Load())) >= clockWait {
		return nil
	}
	apart := slices.DeleteFunc(slices.Clone(m.contacts.seats), func(s Seat) bool { return !s.apartFrom(m.cfg.Self) })
	slices.SortStableFunc(apart, func(a, b Seat) int { return cmp.Compare(m.contacts.with(b.ID), m.contacts.with(a.ID)) })
	for _, s := range apart[:min(len(apart), hurryFanout)] {
		if addr, ok := m.addrOf(s.ID); ok {
			peers = append(peers, addr)
		}
	}
	return peers
}

// tellWallClock gives this node's clock and its median, for an answer. The caller holds mu.
func (m *Membership) tellWallClock() (wall, median int64) {
	before := m.clock.now()
	wall = m.cfg.Env.Now().UnixNano()
	if len(m.wallClocks.load()) >= 2 {
		median, _ = m.wallClocks.middle(reading.floorVote, wall, before, before)
	}
	return wall, median
}

// noteWallClock takes in the clock of a seat on another machine. The caller holds mu.
func (m *Membership) noteWallClock(from ident.Node, wall, median int64, asked, heard instant) {
	i, ok := m.contacts.index[from]
	if !ok {
		return
	}
	if machine := m.contacts.seats[i].machine(); machine != m.cfg.Self.Machine {
		m.recallPassed()
		m.wallClocks.note(machine, wall, median, asked, heard)
		if heard.since(asked) > setBack/2 {
			return // the peer's clock may seem to have gone back, and ours, which may run fast, would then go on alone
		}
		_, reached := m.Time()
		m.wallClocks.passed.Store(&timeBound{reached.UnixNano(), m.clock.now()})
		if m.cfg.Passed != nil {
			m.cfg.Passed.SetPassed(reached.Unix())
		}
	}
}

// recallPassed goes on from the time that an earlier life saved. Nothing says how long the node was down since.
func (m *Membership) recallPassed() {
	if m.wallClocks.passed.Load() == nil && m.cfg.Passed != nil {
		m.wallClocks.passed.Store(&timeBound{m.cfg.Passed.Passed() * int64(time.Second), m.clock.origin})
	}
}
