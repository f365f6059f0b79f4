package admission

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Config is what a [Queue] needs.
type Config struct {
	Env env.Env
	// Memory is charged for the tasks that wait.
	Memory *Budget
	// Debt, if set, is by how many flushes compaction has fallen behind.
	Debt func() int
}

// Queue holds a node's work until its processors have time for it.
//
// It needs no estimate of their speed, and cannot mistake waiting for load. It lets out
// a round's work, and then waits for [env.Env.AwaitIdle]: until all that could run has
// run, and the sockets have been read. Control traffic and work under way therefore come first.
//
// A nil Queue starts everything at once.
type Queue struct {
	memory  *Budget
	debt    func() int
	metrics *metrics
	wake    chan struct{}
	stopped chan struct{}
	shortAt [causes]atomic.Int64      // when work last suffered for want of each
	began   atomic.Pointer[time.Time] // of the round under way

	mu        sync.Mutex
	scheduler scheduler
	releasing bool // tasks have been taken and not yet started, and none may overtake them
	closed    bool
}

// NewQueue starts a queue.
func NewQueue(c Config) *Queue {
	q := &Queue{
		memory: c.Memory, debt: c.Debt, scheduler: newScheduler(runtime.GOMAXPROCS(0)),
		wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	if q.debt == nil {
		q.debt = func() int { return 0 }
	}
	q.metrics = newMetrics(c.Env.Metrics, q)
	go q.run(c.Env.AwaitIdle())
	return q
}

// Close refuses all foreground work from now on, and stops pacing the rest.
func (q *Queue) Close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	wake.Up(q.wake)
	<-q.stopped
}

// Submit starts a task, now or later, or refuses it. It never blocks.
func (q *Queue) Submit(t *Task) {
	if !q.pass(t) {
		q.add(t)
	} else {
		t.Start(0, nil)
	}
}

func (q *Queue) pass(t *Task) bool {
	if q == nil {
		return true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.releasing || q.closed || !q.scheduler.pass(t) {
		return false
	}
	if q.scheduler.needsRound() {
		wake.Up(q.wake)
	}
	q.metrics.started(t, 0)
	return true
}

func (q *Queue) add(t *Task) {
	var refusal *api.Error
	q.mu.Lock()
	switch {
	case q.closed:
		refusal = ErrStopping
	case q.scheduler.hopeless(t):
		refusal = ErrProcessors
	case t.Bytes > 0 && !q.memory.Take(t.Class, q.scheduler.bytes(t.Flow)/CallerShare, t.Bytes):
		refusal = ErrMemory
	default:
		q.scheduler.add(t, time.Now())
		wake.Up(q.wake)
	}
	q.mu.Unlock()
	if refusal != nil {
		q.Refused(refusal)
		t.Start(0, refusal)
	}
}

// Wait is [Queue.Submit] for a caller that has a goroutine. It sets the task's Start.
func (q *Queue) Wait(ctx context.Context, t Task) (waited time.Duration, refusal *api.Error) {
	if q.pass(&t) {
		return 0, nil
	}
	if !t.Deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, t.Deadline)
		defer cancel()
	}
	began, started, queued := time.Now(), make(chan *api.Error, 1), t
	queued.Start = func(_ time.Duration, refusal *api.Error) { started <- refusal }
	q.add(&queued)
	select {
	case refusal = <-started:
	case <-ctx.Done():
		q.noteWait(t.Class, time.Since(began), time.Now())
		refusal = q.outOfTime()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return queued.backlog(time.Since(began), q.scheduler.ran), refusal
}

// Charge takes from the round the cost of work that has turned out larger than its task said.
func (q *Queue) Charge(cost int) {
	if q != nil {
		q.mu.Lock()
		q.scheduler.credit -= float64(cost)
		q.mu.Unlock()
		wake.Up(q.wake)
	}
}

// Pay has work that is larger than its task said wait for its cost, for as long as compaction is
// behind, and returns what is left of it.
//
// Credit then comes slowly, and to overdraw it would shut everybody out for seconds. So the
// work pays by instalments, between which other flows have their turns.
func (q *Queue) Pay(ctx context.Context, class Class, cost int) (left int) {
	for q != nil && cost > 0 && q.debt() > 0 && ctx.Err() == nil {
		instalment := min(cost, minQuantum)
		_, _ = q.Wait(ctx, Task{Flow: Flow{Class: class}, Cost: instalment}) // a refusal has waited long enough
		cost -= instalment
	}
	return cost
}

// Repay has a flow wait for the cost of work that it has done beyond what its task said. Unlike [Queue.Charge], that also holds
// back work of that flow which is past the queue already. The work is done, so a refusal lets nobody off.
func (q *Queue) Repay(ctx context.Context, f Flow, cost int) {
	for cost > 0 && q != nil && ctx.Err() == nil {
		instalment := cost
		if q.debt() > 0 { // see [Queue.Pay]
			instalment = min(cost, minQuantum)
		}
		switch _, refusal := q.Wait(ctx, Task{Flow: f, Cost: instalment}); refusal {
		case nil:
			cost -= instalment
		case ErrStopping:
			return
		}
	}
}

// Delay is for how long the processors have now been busy with one round. If that is far
// over a round's target, control traffic is being kept waiting too.
func (q *Queue) Delay() time.Duration {
	if q != nil {
		if began := q.began.Load(); began != nil {
			return time.Since(*began)
		}
	}
	return 0
}

// Refused counts a refusal, which may be the caller's own.
func (q *Queue) Refused(refusal *api.Error) {
	if q == nil {
		return
	}
	q.metrics.refused(refusal)
	if c, ours := causeOf[refusal]; ours {
		q.noteShortage(c, time.Now())
	}
}

// debtPause keeps rounds from spinning while they wait for credit and not for a processor.
const debtPause = time.Millisecond

func (q *Queue) run(awaitIdle func(), stop func()) {
	defer close(q.stopped)
	defer stop()
	for began, ended := time.Now(), time.Now(); ; {
		q.began.Store(new(began))
		awaitIdle()
		q.began.Store(nil)
		now := time.Now()
		r := round{now: now, busy: now.Sub(began), elapsed: now.Sub(ended), debt: q.debt()}
		q.metrics.rounds.Observe(r.busy.Seconds())
		began, ended = now, now
		started, again, closed := q.release(r)
		switch {
		case closed:
			return
		case !again:
			<-q.wake
			began = time.Now()
		case started == 0 && r.debt > 0:
			time.Sleep(debtPause)
			began = time.Now()
		}
	}
}

// release ends a round and begins the next. It reports whether that must be ended too.
func (q *Queue) release(r round) (started int, again, closed bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := &q.scheduler
	refused := s.endRound(r)
	tasks := s.takeBackground(nil, r.now)
	for {
		if q.closed {
			s.credit = math.Inf(1) // to empty the queue
		}
		for t := s.next(r.now); t != nil; t = s.next(r.now) {
			tasks = append(tasks, t)
		}
		if len(tasks)+len(refused) == 0 {
			break
		}
		closed, q.releasing = q.closed, true
		ran := s.ran
		q.mu.Unlock()
		started += q.start(tasks, refused, ran, closed)
		q.mu.Lock()
		q.releasing, tasks, refused = false, tasks[:0], nil
	}
	select {
	case <-q.wake: // all that it could stand for has been seen
	default:
	}
	return started, s.needsRound() || q.closed, q.closed && s.waiting == [classes]int{}
}

func (q *Queue) start(tasks, refused []*Task, ran time.Duration, closed bool) (started int) {
	now := time.Now()
	end := func(t *Task, refusal *api.Error) {
		waited := now.Sub(t.queued)
		q.memory.Release(t.Bytes)
		q.metrics.waits[t.Class].Observe(waited.Seconds())
		if q.noteWait(t.Class, waited, now); refusal == ErrProcessors {
			refusal = q.outOfTime()
		}
		q.Refused(refusal)
		t.Start(t.backlog(waited, ran), refusal)
	}
	for _, t := range tasks {
		switch {
		case closed:
			end(t, ErrStopping)
		case t.expired(now):
			end(t, ErrProcessors)
		default:
			q.metrics.started(t, now.Sub(t.queued))
			end(t, nil)
			started++
		}
	}
	for _, t := range refused {
		end(t, ErrProcessors)
	}
	return started
}
