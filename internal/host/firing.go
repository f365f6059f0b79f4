package host

import (
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// sharedFirings is how many timers are divided among the actors that have some firing. By
// [fairShare] they may come to six times that, which is still a fifth of the memory.
func (h *Host) sharedFirings() int { return int(h.Memory.Limit() / jobOverhead / 32) }

// fairShare is how much one of several claimants may have under way: one, so that
// none waits for another, and an equal part of a pool. What was taken while there
// were fewer is not taken back, so together they may hold the pool about six times.
func fairShare(pool, claimants int) int { return 1 + min(pool/max(claimants, 1), 255) }

// firing takes a shard's due timers to their actors, so that however many wait for
// slow actors, those of the others do not wait behind them.
//
// The agenda lists them by time, not by actor. So the scan of it never stops for an
// actor: it passes over the timers of one that has its share firing, and that actor
// reads them again for itself, at its own pace. What waits stays on the disk.
type firing struct {
	*timers
	// begin is given what is due, and calls ended once its actor is done with that.
	begin      func(timer journal.Firing, ended func())
	retry      func(journal.Firing) // is told of a failure
	pace       *admission.Puller
	catchingUp sync.WaitGroup
	bulk       atomic.Int64 // what a job may be expected to hold beyond its overhead

	mu         sync.Mutex
	allowances map[ident.Actor]*allowance
}

// allowance is an actor that has timers firing.
type allowance struct {
	actor ident.Actor
	out   int // timers in its mailbox, or being saved

	// While it is catching up, it fires its own timers and the scan fires none.
	room     chan struct{} // not nil then, and told when out falls
	passedMs int64         // the earliest that the scan has passed over since it last looked
}

func newFiring(t *timers) *firing {
	pace := &admission.Puller{Queue: t.Queue, Kind: "agenda " + string(t.agenda)}
	return &firing{timers: t, retry: t.fail, pace: pace, allowances: map[ident.Actor]*allowance{}}
}

// follow works through the agenda until the session ends.
func (f *firing) follow() {
	f.watch(func(timer journal.Firing) { f.due(timer, f.pace) })
	f.catchingUp.Wait()
}

// pull waits until the node has the memory and the time for one more timer. It reports
// false if the session ends first.
func (f *firing) pull(p *admission.Puller) bool {
	ctx := f.session.Context()
	return f.Memory.Await(ctx, func() bool {
		return f.Memory.Fits(admission.Promised, int(f.nFiring.Load())*jobOverhead, jobOverhead)
	}) && p.Next(ctx)
}

// due takes a timer from the scan. It waits for the node, and never for an actor.
// One that is passed over does not pay for a turn, or all that is due behind a backlog would wait for as many turns.
func (f *firing) due(timer journal.Firing, pace *admission.Puller) {
	switch l, passed := f.join(timer); {
	case passed:
		pace.Skip(f.session.Context())
	case f.pull(pace):
		f.fire(l, timer)
	default:
		f.leave(l)
	}
}

// join counts a timer in its actor's allowance, or leaves it for later.
func (f *firing) join(timer journal.Firing) (l *allowance, passed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch l = f.allowances[timer.Actor]; {
	case l == nil:
		l = &allowance{actor: timer.Actor, out: 1}
		f.allowances[l.actor] = l
		f.nAllowances.Add(1)
		return l, false
	case l.room != nil:
		l.passedMs = min(l.passedMs, timer.DueMs)
	case f.claim(l):
		return l, false
	default:
		l.room, l.passedMs = make(chan struct{}, 1), timer.DueMs
		f.catchingUp.Go(func() { f.catchUp(l) })
	}
	return l, true
}

// claim counts one more timer in an allowance, if that is within its share. The caller holds the lock.
func (f *firing) claim(l *allowance) bool {
	pool := f.sharedFirings() * jobOverhead / (jobOverhead + int(f.bulk.Load()))
	if l.out >= fairShare(pool, int(f.nAllowances.Load())) {
		return false
	}
	l.out++
	return true
}

// closeIfIdle ends an allowance that has nothing left to do. The caller holds the lock.
func (f *firing) closeIfIdle(l *allowance) {
	if l.out == 0 && l.room == nil {
		delete(f.allowances, l.actor)
		f.nAllowances.Add(-1)
	}
}

// fire hands on a timer that its allowance has counted.
func (f *firing) fire(l *allowance, timer journal.Firing) {
	f.begin(timer, func() { f.leave(l) })
}

// leave takes one timer out of an allowance's count.
func (f *firing) leave(l *allowance) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l.out--
	wake.Up(l.room)
	f.closeIfIdle(l)
}

// deliver puts a timer's job in its actor's mailbox.
func (f *firing) deliver(timer journal.Firing, j *job, ended func(error)) {
	f.nFiring.Add(1)
	j.pulled = true
	j.done = func(_ api.Ack, err error) {
		f.nFiring.Add(-1)
		f.Memory.Wake() // the job's memory went back while pull still counted it
		ended(err)      // first, or a scan might pass the failed one over as still under way
		if _, comesBack := err.(unpaid); err != nil && !comesBack {
			f.retry(timer)
		}
	}
	f.accept(timer.Actor, admission.Promised, j)
}

// catchUp fires what the scan has passed over. It finishes each lap before it goes
// back for more, or timers that fail again and again would hide those behind them.
func (f *firing) catchUp(l *allowance) {
	slice, laps := l.actor.Slice(), admission.Puller{Queue: f.Queue, Kind: "busy actors' timers"}
	for fromMs := f.nextLap(l); fromMs != journal.Never; fromMs = f.nextLap(l) {
		nextMs, _ := f.session.Due(f.agenda, slice, fromMs, f.nowMs(), func(timer journal.Firing) { // an error ends the session
			if timer.Actor == l.actor && f.pull(&laps) && f.awaitRoom(l) {
				f.fire(l, timer)
			}
		})
		f.expect(slice, nextMs) // the scan knows of it, unless the clock has stepped back
	}
}

// nextLap says where a lap begins. If none is needed, the allowance has caught up.
func (f *firing) nextLap(l *allowance) (fromMs int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if fromMs, l.passedMs = l.passedMs, journal.Never; fromMs == journal.Never {
		l.room = nil
		f.closeIfIdle(l)
	}
	return fromMs
}

// awaitRoom counts one more timer in an allowance, unless the session ends first.
func (f *firing) awaitRoom(l *allowance) bool {
	for {
		f.mu.Lock()
		claimed := f.claim(l)
		f.mu.Unlock()
		if claimed {
			return true
		}
		select {
		case <-l.room:
		case <-f.session.Context().Done():
			return false
		}
	}
}
