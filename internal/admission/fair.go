package admission

import (
	"container/heap"
	"maps"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// fairQueue shares service equally among callers, and each caller's part among its flows, by
// start-time fair queueing (Goyal, Vin and Cheng, 1996). Each flow has a virtual time, which
// advances by the cost of its tasks, and the flow with the earliest goes next. One that has been
// idle starts at the present, so a light flow passes all the heavy ones, however much they have waiting.
//
// A task's cost counts once for each flow in which its caller has tasks waiting. Otherwise a
// caller that came through 300 nodes would get 300 times the share of one that came directly.
type fairQueue struct {
	flows   map[Flow]*flow
	waiting flowHeap           // those that have tasks
	spread  map[api.Caller]int // how many of those are each caller's
	now     int                // the virtual time of the task that was last served
	arrived int                // breaks ties, so that the order does not depend on the heap's
}

type flow struct {
	caller           api.Caller
	parsed, unparsed fifo
	tasks, bytes     int
	time, arrived    int
	floodedUntil     time.Duration // see [scheduler.hopeless]
}

func (f *flow) empty() bool { return f.tasks == 0 }

func (f *flow) pop(list *fifo) *Task {
	t := list.pop()
	f.tasks, f.bytes = f.tasks-1, f.bytes-t.Bytes
	return t
}

// bytes is what a flow has waiting.
func (q *fairQueue) bytes(key Flow) int {
	if f := q.flows[key]; f != nil {
		return f.bytes
	}
	return 0
}

func (q *fairQueue) flow(key Flow) *flow {
	f := q.flows[key]
	if f == nil {
		if f = (&flow{caller: key.Caller}); q.flows == nil {
			q.flows, q.spread = map[Flow]*flow{}, map[api.Caller]int{}
		}
		q.flows[key] = f
	}
	return f
}

// charge accounts for a task that is not to wait, if its flow has none waiting and has
// not had more than its share.
func (q *fairQueue) charge(t *Task) bool {
	f := q.flow(t.Flow)
	if !f.empty() || f.time > q.now+1 {
		return false
	}
	f.time = max(f.time, q.now) + t.Cost*(q.spread[f.caller]+1)
	return true
}

func (q *fairQueue) push(t *Task) {
	f := q.flow(t.Flow)
	if f.empty() {
		q.arrived++
		q.spread[f.caller]++
		f.time, f.arrived = max(f.time, q.now), q.arrived
		heap.Push(&q.waiting, f)
	}
	if f.tasks, f.bytes = f.tasks+1, f.bytes+t.Bytes; t.Unparsed {
		f.unparsed.push(t)
	} else {
		f.parsed.push(t)
	}
}

// pop takes the next task. The flow is charged for it unless free says that it will not run.
func (q *fairQueue) pop(free func(*Task) bool) *Task {
	f := q.waiting[0]
	list := &f.parsed
	if list.head == nil {
		list = &f.unparsed
	}
	t := f.pop(list)
	if !free(t) {
		q.now = f.time
		f.time += t.Cost * q.spread[f.caller]
	}
	if f.empty() {
		q.spread[f.caller]--
		heap.Pop(&q.waiting)
	} else {
		heap.Fix(&q.waiting, 0)
	}
	return t
}

// expire removes the oldest tasks of each flow for as long as they match, and forgets
// the flows that owe nothing.
func (q *fairQueue) expire(match func(*Task) bool, removed func(*Task)) {
	kept := q.waiting[:0]
	for _, f := range q.waiting {
		for _, list := range []*fifo{&f.parsed, &f.unparsed} {
			for list.head != nil && match(list.head) {
				removed(f.pop(list))
			}
		}
		if f.empty() {
			q.spread[f.caller]--
		} else {
			kept = append(kept, f)
		}
	}
	q.waiting = kept
	heap.Init(&q.waiting)
	maps.DeleteFunc(q.flows, func(_ Flow, f *flow) bool { return f.empty() && (f.time <= q.now || len(kept) == 0) })
}

type flowHeap []*flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].arrived < h[j].arrived
}

func (h flowHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *flowHeap) Push(f any) { *h = append(*h, f.(*flow)) }

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	*h = (*h)[:last]
	return f
}
