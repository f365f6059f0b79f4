package router

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// taskCost is where a task is cut, so that none overdraws a round of the admission queue by much.
	taskCost = 128
	// Sends share a task only if their deadlines are this close. The task has the earliest.
	deadlineSpread = 20 * time.Millisecond
)

// intake makes tasks for the admission queue of the sends that reach this node's host.
//
// A batch is cut into tasks. Single sends are joined into them, but only while one of their flow is
// in the queue, behind which they would wait anyway. So on an idle node nothing waits for company.
type intake struct {
	router *Router

	gmu      sync.Mutex
	gathered []single
	running  bool
	last     time.Time

	mu    sync.Mutex
	flows map[admission.Flow]singles // those with a task of single sends in the queue
}

type singles struct {
	queued int
	next   *sendTask // enters the queue when it is full, or those have left; may be nil
}

// admit takes sends of one caller.
func (in *intake) admit(from ident.Node, arrivals []arrival, deadline time.Time) {
	flow := admission.Flow{Class: admission.Client, Node: from, Caller: arrivals[0].send.Caller}
	if len(arrivals) == 1 {
		if !in.gather(single{flow: flow, arrival: arrivals[0], deadline: deadline}) {
			in.join(flow, arrivals[0], deadline, false)
		}
		return
	}
	refused := new(refusals)
	for len(arrivals) > 0 {
		t, n := newSendTask(in.router, flow, deadline, refused), 0
		for ; n < len(arrivals) && t.Cost < taskCost; n++ {
			t.count(arrivals[n].send)
		}
		t.arrivals, arrivals = slices.Clone(arrivals[:n]), arrivals[n:]
		in.router.Queue.Submit(&t.Task)
	}
}

func (in *intake) join(flow admission.Flow, a arrival, deadline time.Time, more bool) {
	now, due := time.Now(), make([]*sendTask, 0, 2)
	in.mu.Lock()
	f := in.flows[flow]
	if f.next != nil && deadline.Sub(f.next.Deadline).Abs() > deadlineSpread {
		due, f.next = append(due, f.next), nil
	}
	if f.next == nil {
		f.next = newSendTask(in.router, flow, deadline, nil)
		f.next.gathered = now
	}
	t := f.next
	t.count(a.send)
	if t.arrivals = append(t.arrivals, a); deadline.Before(t.Deadline) {
		t.Deadline = deadline
	}
	// Only the queue watches deadlines, and it may keep those ahead for MaxWait.
	if f.queued+len(due) == 0 && !more || t.Cost >= taskCost || t.Deadline.Sub(now) <= admission.MaxWait {
		due, f.next = append(due, t), nil
	}
	f.queued += len(due)
	in.flows[flow] = f
	in.mu.Unlock()
	for _, t := range due {
		t.submit(now)
	}
}

// left notes that a task of single sends has left the queue.
func (in *intake) left(flow admission.Flow) (next *sendTask) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch f := in.flows[flow]; {
	case f.next != nil:
		in.flows[flow] = singles{queued: f.queued}
		return f.next
	case f.queued > 1:
		in.flows[flow] = singles{queued: f.queued - 1}
	default:
		delete(in.flows, flow)
	}
	return nil
}

type single struct {
	flow     admission.Flow
	arrival  arrival
	deadline time.Time
	call     *call
}

var gatherUs, _ = strconv.Atoi(os.Getenv("GATHER"))

func (in *intake) gather(s single) bool {
	if gatherUs == 0 {
		return false
	}
	in.gmu.Lock()
	defer in.gmu.Unlock()
	if !in.running {
		now := time.Now()
		quiet := now.Sub(in.last) > 100*time.Microsecond
		if in.last = now; quiet {
			return false
		}
		in.running = true
		go in.drain()
	}
	in.gathered = append(in.gathered, s)
	return true
}

func (in *intake) drain() {
	var all []single
	for {
		if gatherUs == 1 {
			runtime.Gosched()
		} else {
			time.Sleep(time.Duration(gatherUs) * time.Microsecond)
		}
		in.gmu.Lock()
		all, in.gathered = in.gathered, all[:0]
		if len(all) == 0 {
			in.running, in.last = false, time.Now()
			in.gmu.Unlock()
			return
		}
		in.gmu.Unlock()
		for _, s := range all {
			if s.call != nil {
				in.router.route(s.call)
			}
		}
		for i, s := range all {
			if s.call == nil {
				in.join(s.flow, s.arrival, s.deadline, slices.ContainsFunc(all[i+1:], func(o single) bool { return o.flow == s.flow }))
			}
		}
		clear(all)
	}
}
