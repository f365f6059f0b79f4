package host

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const (
	// retrierCost is the goroutine of an actor that is retrying, and its page of ids.
	retrierCost = goroutineCost + parkedPage*64
	// retrierWeight counts its job and worker too, and twice over. That keeps
	// each kind of retries to a quarter of the memory, however long they take.
	retrierWeight = 2 * (retrierCost + jobOverhead + goroutineCost)
)

// retries tries a shard's parked messages again. Each actor goes through its own, at its own pace. As
// with timers, only the node's memory and time limit how many do so at once, so none waits for a slow one.
//
// Parked calls are retried apart from the rest, since any number of them may wait for one slow service.
type retries struct {
	*shard
	ofCalls    bool
	ofReleased bool          // only the mail of which [shard.released] is true
	onNode     *atomic.Int64 // how many actors are at this kind of retries, in all shards

	passing atomic.Bool
	actors  sync.Map // of ident.Actor: those that are at it
	running sync.WaitGroup
}

// beginPass does nothing while the last pass has yet to reach all actors.
func (r *retries) beginPass() {
	if r.passing.CompareAndSwap(false, true) {
		r.running.Go(func() {
			defer r.passing.Store(false)
			r.pass()
		})
	}
}

// pass sets each actor that has parked messages to retry them, unless it is still at it.
func (r *retries) pass() {
	var last ident.Actor
	ctx, pace := r.session.Context(), admission.Puller{Queue: r.Queue}
	_ = r.eachParked(func(item journal.Listed) bool { // an error ends the session
		if item.Actor == last || r.ofCalls && item.Record.Service == "" || r.ofReleased && !r.released(item.Actor, item.Stuck) {
			return true
		}
		last = item.Actor
		if _, begun := r.actors.Load(item.Actor); begun {
			return true
		}
		if !r.Memory.Await(ctx, r.hasRoom) || !pace.Next(ctx) {
			return false
		}
		r.start(item.Actor)
		return true
	})
}

func (r *retries) hasRoom() bool {
	return r.Memory.Fits(admission.Promised, int(r.onNode.Load())*retrierWeight, retrierCost)
}

func (r *retries) start(actor ident.Actor) {
	r.actors.Store(actor, nil)
	r.onNode.Add(1)
	r.Memory.Force(retrierCost)
	r.running.Go(func() {
		r.retry(actor)
		r.actors.Delete(actor)
		r.onNode.Add(-1)
		r.Memory.Release(retrierCost)
	})
}

// retry gives an actor its parked messages one at a time. Each may overrun, and its sound messages must not wait for them all.
//
// Its timers come last, by their due times. The list has them in no order.
func (r *retries) retry(actor ident.Actor) {
	var timers []parkedTimer
	defer func() { r.Memory.Release(parkedTimerCost * len(timers)) }()
	for from, more := "", true; more; more = from != "" {
		var page []*pb.Stuck
		page, from, _ = r.session.ParkedOf(actor, from, parkedPage) // an error ends the session
		if r.ofReleased {
			page = slices.DeleteFunc(page, func(p *pb.Stuck) bool { return !r.released(actor, p) })
		} else {
			page = toRetry(page, r.ofCalls)
		}
		for _, stuck := range page {
			if !r.ofCalls && len(stuck.Timer) > 0 {
				row, _ := r.session.Timer(actor, string(stuck.Timer)) // likewise
				r.Memory.Force(parkedTimerCost)
				timers = append(timers, parkedTimer{idOf(stuck), row.GetDueMs(), stuck.Crash != ""})
			} else if !r.retryOne(actor, idOf(stuck), stuck.Crash != "") {
				return
			}
		}
	}
	slices.SortFunc(timers, func(a, b parkedTimer) int { return cmp.Compare(a.dueMs, b.dueMs) })
	for _, timer := range timers {
		if !r.retryOne(actor, timer.id, timer.crashed) {
			return
		}
	}
}

// parkedTimer is one that waits for its retry, and takes about parkedTimerCost bytes.
type parkedTimer struct {
	id      string
	dueMs   int64
	crashed bool
}

const parkedTimerCost = 64

// retryOne reports false if the session ends first. To be refused for memory is no try.
func (r *retries) retryOne(actor ident.Actor, id string, crashed bool) bool {
	ctx, tried, harmless := r.session.Context(), make(chan error, 1), false
	o := &order{id: id}
	if crashed && !r.ofCalls { // a call is retried outside its actor's turns
		if !r.crashWindow.enter(ctx) {
			return false
		}
		leave := r.crashWindow.holdFor(&o.begun)
		defer func() { leave(harmless) }()
	}
	for {
		j := &job{kind: orderJob, order: o, done: func(_ api.Ack, err error) { tried <- err }}
		r.accept(actor, admission.Promised, j)
		select {
		case err := <-tried:
			if !errors.Is(err, admission.ErrMemory) {
				harmless = j.crash == ""
				return true
			}
		case <-ctx.Done():
			return false
		}
		if !wake.After(ctx, retryFailed) {
			return false
		}
	}
}

// toRetry picks the calls, or all the rest. It puts answers first, since an earlier release may have parked a time-out beside its answer.
func toRetry(page []*pb.Stuck, calls bool) []*pb.Stuck {
	var answers, others []*pb.Stuck
	for _, stuck := range page {
		switch r := stuck.Record; {
		case stuck.Doubtful, calls != (r.Service != "" && r.Result == nil):
		case r.From != "" && r.Result != nil:
			answers = append(answers, stuck)
		default:
			others = append(others, stuck)
		}
	}
	return append(answers, others...)
}
