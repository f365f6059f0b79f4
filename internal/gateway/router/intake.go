package router

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// taskCost is where a task is cut, so that none overdraws a round of the admission queue by much.
	taskCost = 128
	// A task has the earliest of its sends' deadlines. That may cost a send at most
	// deadlineSpread, and at most one in spreadShare of the time that it has left.
	deadlineSpread = 20 * time.Millisecond
	spreadShare    = 16
)

// single is a send that has come alone: in a request of its own, or from another node.
type single struct {
	forward *call // if its host is elsewhere; the rest is then unset

	arrival
	flow           admission.Flow
	came, deadline time.Time
}

// admitSends makes tasks for the admission queue of one caller's sends to this node's host. A batch is cut into
// tasks, and on a busy node single sends are joined into them.
func admitSends(r *Router, from ident.Node, arrivals []arrival, came, deadline time.Time) {
	flow := admission.Flow{Class: admission.Client, Node: from, Caller: arrivals[0].send.Caller}
	if len(arrivals) == 1 {
		r.singles.add(single{arrival: arrivals[0], flow: flow, came: came, deadline: deadline}, came)
		return
	}
	refused := new(refusals)
	for len(arrivals) > 0 {
		t, n := newSendTask(r, flow, deadline, refused), 0
		for ; n < len(arrivals) && t.Cost < taskCost; n++ {
			t.count(arrivals[n].send)
		}
		t.arrivals, arrivals = slices.Clone(arrivals[:n]), arrivals[n:]
		r.Queue.Submit(&t.Task)
	}
}

// sortSingles forwards single sends or joins them into tasks, each flow's in their order.
func sortSingles(r *Router, singles []single) {
	for _, s := range singles { // first, since they have farther to go
		if s.forward != nil {
			r.route(s.forward)
		}
	}
	now, open := time.Now(), make([]*sendTask, 0, 8)
	for i := range singles {
		s := &singles[i]
		if s.forward != nil {
			continue
		}
		at := slices.IndexFunc(open, func(t *sendTask) bool { return t.Flow == s.flow })
		if at < 0 {
			at, open = len(open), append(open, s.newTask(r, now))
		} else if t := open[at]; t.Cost >= taskCost || !t.suits(s.deadline, now) {
			r.Queue.Submit(&t.Task)
			open[at] = s.newTask(r, now)
		}
		t := open[at]
		t.count(s.send)
		t.arrivals = append(t.arrivals, s.arrival)
		t.Deadline, t.latest = t.spanWith(s.deadline)
	}
	for _, t := range open {
		r.Queue.Submit(&t.Task)
	}
}

func (s *single) newTask(r *Router, now time.Time) *sendTask {
	t := newSendTask(r, s.flow, s.deadline, nil)
	t.held = now.Sub(s.came)
	return t
}

// spanWith returns the earliest and the latest of a task's deadlines and one more.
func (t *sendTask) spanWith(deadline time.Time) (earliest, latest time.Time) {
	switch {
	case deadline.Before(t.Deadline):
		return deadline, t.latest
	case deadline.After(t.latest):
		return t.Deadline, deadline
	}
	return t.Deadline, t.latest
}

// suits reports whether a send with that deadline may join a task, so that no caller's time-out becomes another's.
func (t *sendTask) suits(deadline, now time.Time) bool {
	earliest, latest := t.spanWith(deadline)
	return latest.Sub(earliest) <= min(deadlineSpread, latest.Sub(now)/spreadShare)
}
