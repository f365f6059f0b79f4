package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A sender may pipeline a chain of single requests, and retry each by itself. Once it has a backlog, nearly
// every retry comes before its predecessor's. To hold that until its time-out and then throw it away would
// make the backlog last for ever, on idle nodes: all the sender's connections wait, and a chain gains a
// message or two for each round of retries.
//
// So for a token whose waits keep failing, the host keeps such a message, and answers 503 at once. That says that
// it may still be applied, and it is, as soon as its predecessor has had its turn. A later retry collects the answer.
//
// A kept message is like one that the network has delayed, and is screened like any other. It is kept only behind one
// that the host has seen. So the first after a gap still gets 425, which is how a sender learns of an expired id.

const (
	// A token is backlogged at a host from its backlogWaits'th failed wait, until none has failed for backlogLasts.
	backlogWaits, backlogLasts = 16, 10 * time.Second
	// keepFor is how long a message is kept after its last retry at least, and half as long as at most.
	keepFor = 30 * time.Second
	// A caller's orders may have one part in keptPart of the messages' memory, and so may its bodies.
	keptPart = 8
)

var errKept error = func() *api.Error {
	err := api.Errorf(api.CodeUnavailable, "the messages that this one comes after are still being retried; it may be applied once they are, so retry with the same id")
	err.ActorOnly = true
	return err
}()

// failedWaits counts a token's sends that have not had their predecessors in time.
type failedWaits struct {
	mu    sync.Mutex
	count int
	last  time.Time
}

func (f *failedWaits) note() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.last) >= backlogLasts {
		f.count = 0
	}
	f.count, f.last = f.count+1, time.Now()
}

func (f *failedWaits) backlogged() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.count >= backlogWaits && time.Since(f.last) < backlogLasts
}

// keptAccount is what one caller has in the [keptSends] of all of a host's actors.
type keptAccount struct {
	failedWaits
	orders, bodies atomic.Int64 // in bytes
	rationed       atomic.Int64 // actors
}

// take claims memory for the orders or for the bodies, if there is room.
func (c *client) take(memory *admission.Budget, of *atomic.Int64, bytes int) bool {
	if of.Load()+int64(bytes) > memory.Limit()/keptPart || !memory.Take(admission.Client, int(c.postponed.Load()), bytes) {
		return false
	}
	of.Add(int64(bytes))
	c.postponed.Add(int64(bytes))
	return true
}

func (c *client) give(memory *admission.Budget, of *atomic.Int64, bytes int) {
	of.Add(-int64(bytes))
	c.postponed.Add(-int64(bytes))
	memory.Release(bytes)
}

// retriesAlone reports whether a job's sender may be one of those. A batch is retried in order, and so is all that our clients send.
func (j *job) retriesAlone() bool { return !j.send.Caller.Batch && j.send.Attempt == api.Attempt{} }

// The rest is for callers that hold the activation's lock.

// mayKeep reports whether a wait is to end by keeping its message. A predecessor that is waiting
// itself counts only once that has lasted, since requests often overtake each other by a moment.
func (w *wait) mayKeep(lasted bool) bool {
	a := w.job.to
	return (a.order.kept != nil && a.order.kept.knows(w.id) || lasted && len(a.order.copies[w.id]) > 0) && w.backlogged()
}

func (w *wait) backlogged() bool {
	return !w.linked && w.job.retriesAlone() && (w.job.to.shard.Eager || w.job.batch.client.kept.backlogged())
}

// keep returns the answer for a wait's job.
func (w *wait) keep() error {
	if !w.noteOrder() || !w.job.to.order.kept.keepBody(w.job) {
		return w.job.to.shard.shed()
	}
	return errKept
}

// failed notes that a wait's job gets 425, which says that it is not applied.
func (w *wait) failed() {
	if j := w.job; w.backlogged() && w.noteOrder() {
		j.to.order.kept.dropBody(hashOfID(j.id))
	} else if j.retriesAlone() {
		j.batch.client.kept.note()
	}
}

// noteOrder reports false if there is no room to remember what the job comes after.
func (w *wait) noteOrder() bool {
	a := w.job.to
	if a.shard.over.Load() {
		return false
	} else if a.order.kept == nil {
		kept := newKeptSends(a.shard.Memory)
		kept.expiry = time.AfterFunc(keepFor, func() { a.change(func() { a.order.dropKept(false) }) })
		a.order.beginKeeping(kept)
	}
	defer a.order.reviewKept()
	return a.order.kept.noteOrder(w.job.batch.client, hashOfID(w.job.id), hashOfID(w.id))
}

// resumeKept puts the message that was kept behind an id in the mailbox. Nobody waits for its answer.
func (a *activation) resumeKept(id string) {
	if a.order.kept == nil {
		return
	}
	if next := a.order.kept.successorOf(hashOfID(id)); next.send != nil {
		b := &Batch{Sends: []*api.Send{next.send}, Deadline: time.Now().Add(api.DefaultTimeout), Answer: func(int, api.Ack, error) {}, client: next.client}
		j := b.job(0)
		a.takeOn(j, &next.client.working)
		a.mailbox.push(j)
	}
	a.order.reviewKept()
}
