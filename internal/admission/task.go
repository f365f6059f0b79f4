package admission

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Class is a kind of work. Control traffic has none, since it never waits.
type Class uint8

// The classes.
const (
	Client     Class = iota // requests, which can be refused
	Promised                // mail and timers, which are on a disk and must be done
	Background              // flushes, merges, followers' applying, copying, checking
	classes
)

func (c Class) String() string { return [classes]string{"client", "promised", "background"}[c] }

// Flow is what the queue is fair between.
type Flow struct {
	Class  Class
	Node   ident.Node // where the work entered the cluster
	Caller api.Caller
}

// PromisedFlow is that of one kind of a node's own promised work. Kinds share its time equally, as callers do.
func PromisedFlow(kind string) Flow { return Flow{Class: Promised, Caller: api.Caller{Token: kind}} }

// Task is a piece of work that may have to wait.
type Task struct {
	Flow
	// Cost is the work in small sends: see [CostOf].
	Cost int
	// Bytes is the memory that it holds while it waits.
	Bytes int
	// Unparsed work has cost nothing yet, so it waits behind the rest of its flow.
	Unparsed bool
	// Deadline, unless zero, is when the work is no longer wanted.
	Deadline time.Time
	// Due is for how long background work may be put off: see background.go.
	Due time.Time
	// Start is called once, with the time that the task has waited behind other work (see [Task.backlog]),
	// and perhaps with why it was refused. It must not block.
	Start func(waited time.Duration, refusal *api.Error)

	queued    time.Time
	queuedRan time.Duration // the same, by [scheduler.ran]
	emptyAt   time.Duration // likewise, when its class last had nothing waiting
	place     int           // in its list, on arrival
	next      *Task
}

// costlyBytes take about as long to parse, copy and store as the rest of a small send does.
const costlyBytes = 2 << 10

// CostOf is the cost of a request of that size. It need only be roughly right, since the
// queue measures what its rounds take.
func CostOf(bytes int) int { return 1 + bytes/costlyBytes }

// CostOfRun is what a handler that runs for so long adds to a request's cost. The most is a
// core's whole round: that is enough to end one, and the handler may only have been waiting.
func CostOfRun(took time.Duration) int {
	return int(min(took*maxQuantumPerCore/(2*roundTarget), maxQuantumPerCore))
}

// Refusals. Each says which resource is short.
var (
	ErrProcessors = api.Errorf(api.CodeOverloaded, "a node has more work than processor time, and did not get to this in time; retry after a pause")
	ErrMemory     = api.Errorf(api.CodeOverloaded, "a node has as much work in memory as its --memory allows; retry after a pause")
	ErrDisks      = api.Errorf(api.CodeOverloaded, "the actor's shard is taking turns faster than its replicas save them; retry after a pause")
	ErrWindow     = api.Errorf(api.CodeOverloaded, "the actor's host is overloaded, and has enough of this caller's requests already; retry after a pause")
	ErrExpired    = api.Errorf(api.CodeUnavailable, "the request's time was up before a node could begin it; retry, with a longer %s", api.HeaderTimeout)
	ErrStopping   = api.Errorf(api.CodeUnavailable, "this node is stopping; try another")
)

// fifo is a list of tasks. The zero value is empty.
type fifo struct {
	head, tail *Task
	length     int
}

func (f *fifo) push(t *Task) {
	if f.head == nil {
		f.head = t
	} else {
		f.tail.next = t
	}
	f.length++
	f.tail, t.place = t, f.length
}

func (f *fifo) pop() *Task {
	t := f.head
	f.length--
	if f.head, t.next = t.next, nil; f.head == nil {
		f.tail = nil
	}
	return t
}

// longestWait is that of its head, by [scheduler.ran].
func (f *fifo) longestWait(ran time.Duration) time.Duration {
	if f.head == nil {
		return 0
	}
	return ran - f.head.queuedRan
}

// expectedWait is how long a newcomer would wait, if the list goes on at the pace at which its head
// has moved up. It is zero until the head has waited long enough to tell.
func (f *fifo) expectedWait(ran time.Duration) time.Duration {
	waited := f.longestWait(ran)
	if waited < longWait {
		return 0
	}
	return waited * time.Duration(f.length) / time.Duration(f.head.place)
}
