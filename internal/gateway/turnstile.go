package gateway

import (
	"container/list"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
)

const (
	// workPerCore is how much is let in for each round of the scheduler, in small sends.
	workPerCore = 32
	// freePerCore may be inside before anything is held back. It is some 50 ms of
	// work, and is worth having queued: turns then share entries and syncs.
	freePerCore = 512
	// bytesPerWork is the size of body that is as much work as a small send.
	bytesPerWork = 256
	// smallWait is the longest that a small send waits to be let in. See [patienceFor].
	smallWait = 250 * time.Millisecond
	// ampleTime is enough for any request that has been let in.
	ampleTime = time.Second
	// A round rests for this times the square of the store's debt, and at most for
	// maxRest, which still lets in over a thousand sends a second for each core.
	restPerDebt = time.Millisecond / 2
	maxRest     = 25 * time.Millisecond
)

var errBusy = api.Errorf(api.CodeOverloaded, "this node has more work than processor time; retry after a pause, or on another node")

// turnstile lets work in no faster than the node's processors get through it.
//
// A bound on memory is not enough for that. What it admits all becomes goroutines,
// and Go serves those in turn, so an append or a heartbeat waits behind seconds of
// new requests. Everything is then late, is retried, and is late again.
//
// The turnstile needs no estimate of the node's speed. It lets in a fixed amount,
// sends a goroutine to the back of the run queue, and lets in as much again when
// that comes to the front. With a processor idle this takes no time, so requests
// that only wait, for a failover or a slow disk, keep nobody out. With all busy,
// the excess stays out here, unparsed, where it is cheap to turn away.
//
// Outside, half of each round goes to the smallest requests. So when clients come with
// backlogs, as after a cut, single sends pass their batches. A client with smaller batches
// than the others is answered sooner and enlarges them, until all have a like share, and
// if they ask too much it is the largest that are turned away. The other half goes to
// whoever would give up soonest, or a flood of single sends would keep out all else.
// That one comes in at once, however large, and is paid off afterwards.
//
// Compaction is work too, but it is one goroutine among thousands, and nobody waits for
// it. So while the store is in debt the rounds rest, ever longer, until it keeps up.
type turnstile struct {
	perRound, free int64
	debt           func() int
	inside         atomic.Int64 // the work of requests that came in and are not yet answered
	credit         atomic.Int64 // what may still come in; a large request takes it below zero
	turning        atomic.Bool  // a goroutine is on its way round

	mu    sync.Mutex
	queue entrants
	saved int64 // for the smallest, which comes in when it is paid for
}

func newTurnstile(debt func() int) *turnstile {
	cores := int64(runtime.GOMAXPROCS(0))
	t := &turnstile{perRound: workPerCore * cores, free: freePerCore * cores, debt: debt}
	t.credit.Store(t.perRound)
	return t
}

// enter returns when it is the request's turn, or fails if that is not soon enough
// to leave it half of its time, or ampleTime.
func (t *turnstile) enter(x *exchange, bodyBytes int) *api.Error {
	work := int64(1 + bodyBytes/bytesPerWork)
	if t.inside.Load() >= t.free || t.rest() > 0 {
		left := time.Until(x.work)
		if err := t.await(work, min(patienceFor(work), left-min(left/2, ampleTime))); err != nil {
			return err
		}
	}
	t.inside.Add(work)
	x.entered = work
	return nil
}

// patienceFor grows by smallWait each time that the work doubles. A batch that waits
// delays no smaller one, and its client takes the wait as a sign to send less. So it
// may wait well beyond what a client aims for: to be refused costs that much more.
func patienceFor(work int64) time.Duration {
	return smallWait * time.Duration(bits.Len64(uint64(work)))
}

func (t *turnstile) leave(x *exchange) { t.inside.Add(-x.entered) }

func (t *turnstile) await(work int64, patience time.Duration) *api.Error {
	if t.credit.Load() > 0 {
		if t.credit.Add(-work) <= t.perRound/2 {
			t.turn()
		}
		return nil
	}
	e := &entrant{work: work, until: time.Now().Add(patience), admitted: make(chan struct{})}
	t.mu.Lock()
	t.queue.add(e)
	t.mu.Unlock()
	t.turn()

	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-e.admitted:
		return nil
	case <-timer.C:
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-e.admitted:
		return nil
	default:
		t.queue.remove(e)
		return errBusy
	}
}

// turn sees to it that a round is under way.
func (t *turnstile) turn() {
	if t.turning.Load() || !t.turning.CompareAndSwap(false, true) {
		return
	}
	go func() {
		for again := true; again; again = t.round() {
			time.Sleep(t.rest())
			runtime.Gosched()
		}
	}()
}

func (t *turnstile) rest() time.Duration {
	if t.debt == nil {
		return 0
	}
	debt := time.Duration(t.debt())
	return min(debt*debt*restPerDebt, maxRest)
}

// round shares out one round's credit, and reports whether another is needed.
func (t *turnstile) round() (again bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	half := t.perRound / 2
	t.saved += half
	for e := t.queue.smallest(); e != nil && e.work <= t.saved; e = t.queue.smallest() {
		t.saved -= t.queue.admit(e)
	}
	credit := min(t.credit.Swap(0), 0) + half
	for e := t.queue.mostUrgent(); e != nil && credit > 0; e = t.queue.mostUrgent() {
		credit -= t.queue.admit(e)
	}
	if t.queue.empty() {
		credit, t.saved = min(credit+t.saved, t.perRound), 0
	}
	again = t.credit.Add(credit) <= 0 || !t.queue.empty()
	t.turning.Store(again)
	return again
}

// entrant is a request that waits outside.
type entrant struct {
	work     int64
	until    time.Time // when it gives up
	admitted chan struct{}
	place    *list.Element
}

// entrants stand in one line for each doubling of the work, in the order of arrival.
// That is also the order in which they give up, short time-outs aside.
type entrants [32]list.List

func (q *entrants) lineOf(e *entrant) *list.List { return &q[bits.Len64(uint64(e.work))] }

func (q *entrants) add(e *entrant)    { e.place = q.lineOf(e).PushBack(e) }
func (q *entrants) remove(e *entrant) { q.lineOf(e).Remove(e.place) }
func (q *entrants) empty() bool       { return q.smallest() == nil }

func (q *entrants) admit(e *entrant) (work int64) {
	q.remove(e)
	close(e.admitted)
	return e.work
}

// heads yields the first of each line, from the smallest up.
func (q *entrants) heads(yield func(*entrant) bool) {
	for i := range q {
		if first := q[i].Front(); first != nil && !yield(first.Value.(*entrant)) {
			return
		}
	}
}

func (q *entrants) smallest() *entrant {
	for e := range q.heads {
		return e
	}
	return nil
}

func (q *entrants) mostUrgent() (most *entrant) {
	for e := range q.heads {
		if most == nil || e.until.Before(most.until) {
			most = e
		}
	}
	return most
}
