package host

import (
	"strings"
	"sync"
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
	// keepFor is how long a message is kept at least, and half as long as at most.
	keepFor = 30 * time.Second
	// keptOverhead is roughly a [kept] in its maps, and sendOverhead an [api.Send] with its strings.
	keptOverhead, sendOverhead = 256, 512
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

// keptSends is an actor's messages that have been answered, and still wait for their predecessors.
// The activation's lock guards it. It counts as one of its postponed jobs, and is nil while there are none.
type keptSends struct {
	byID    map[string]*kept
	byAfter map[string]*kept // a chain has one successor for each
	expiry  *time.Timer
}

type kept struct {
	id, after string
	send      *api.Send // nil if it got 425, and so must not be applied
	since     time.Time
	client    *client
	held      admission.Claim
}

// retriesAlone reports whether a job's sender may be one of those. A batch is retried in order, and so is all that our clients send.
func (j *job) retriesAlone() bool { return !j.send.Caller.Batch && j.send.Attempt == api.Attempt{} }

// mayKeep reports whether a wait is to end by keeping its message. A predecessor that is waiting itself
// counts only once that has lasted, since requests often overtake each other by a moment. The caller holds the lock.
func (w *wait) mayKeep(lasted bool) bool {
	a := w.job.to
	return (a.kept != nil && a.kept.byID[w.id] != nil || lasted && len(a.copies[w.id]) > 0) && w.backlogged()
}

func (w *wait) backlogged() bool {
	return !w.linked && w.job.retriesAlone() && w.job.batch.client.failedWaits.backlogged()
}

// keep returns the answer for a wait's job. The caller holds the lock.
func (w *wait) keep() error {
	if j := w.job; j.to.kept != nil && j.to.kept.byID[j.id].waitsFor(w.id) {
		return errKept
	} else if !w.remember(j.send) {
		return j.to.shard.shed()
	}
	return errKept
}

func (k *kept) waitsFor(id string) bool { return k != nil && k.send != nil && k.after == id }

// failed notes that a wait's job gets 425. The caller holds the lock.
func (w *wait) failed() {
	if w.backlogged() {
		w.remember(nil)
	} else if w.job.retriesAlone() {
		w.job.batch.client.failedWaits.note()
	}
}

// remember reports false if there is no room. It leaves half of the caller's to the jobs that wait.
func (w *wait) remember(send *api.Send) bool {
	j, a, client := w.job, w.job.to, w.job.batch.client
	client.failedWaits.note()
	bytes := keptOverhead + len(j.id) + len(w.id)
	if send != nil {
		bytes += j.cost() - jobOverhead + sendOverhead
	}
	if a.shard.over.Load() || !a.shard.Memory.Fits(admission.Client, 2*int(client.postponed.Load()), bytes) {
		return false
	}
	if a.kept == nil {
		a.kept = &keptSends{byID: map[string]*kept{}, byAfter: map[string]*kept{}}
		a.kept.expiry = time.AfterFunc(keepFor, func() { a.change(func() { a.dropKept(keepFor) }) })
		a.nPostponed++
	}
	// The ids may be parts of a request's buffer.
	k := &kept{id: strings.Clone(j.id), after: strings.Clone(w.id), send: send, since: time.Now(), client: client, held: a.shard.Memory.Claim(&client.working)}
	k.held.Set(bytes)
	client.postponed.Add(int64(k.held.Bytes()))
	a.kept.put(k)
	return true
}

func (s *keptSends) put(k *kept) {
	s.drop(s.byID[k.id])
	s.drop(s.byAfter[k.after])
	s.byID[k.id], s.byAfter[k.after] = k, k
}

// drop takes nil too.
func (s *keptSends) drop(k *kept) {
	if k != nil {
		delete(s.byID, k.id)
		delete(s.byAfter, k.after)
		k.client.postponed.Add(-int64(k.held.Bytes()))
		k.held.Release()
	}
}

// The rest is for callers that hold the lock.

// resumeKept puts the message that was kept behind an id in the mailbox. Nobody waits for its answer.
func (a *activation) resumeKept(id string) {
	if a.kept == nil {
		return
	}
	a.kept.drop(a.kept.byID[id])
	if k := a.kept.byAfter[id]; k.waitsFor(id) {
		a.kept.drop(k)
		b := &Batch{Sends: []*api.Send{k.send}, Deadline: k.since.Add(2 * keepFor), Answer: func(int, api.Ack, error) {}, client: k.client}
		j := b.job(0)
		j.to, j.held = a, a.shard.Memory.Claim(&k.client.working)
		j.held.Set(j.cost())
		a.admitted.Add(int64(j.held.Bytes()))
		a.mailbox.push(j)
	}
	a.reviewKept()
}

// dropKept forgets those that are so old.
func (a *activation) dropKept(age time.Duration) {
	if a.kept == nil {
		return
	}
	for _, k := range a.kept.byID {
		if time.Since(k.since) >= age {
			a.kept.drop(k)
		}
	}
	a.kept.expiry.Reset(keepFor)
	a.reviewKept()
}

func (a *activation) reviewKept() {
	if len(a.kept.byID) == 0 {
		a.kept.expiry.Stop()
		a.kept = nil
		a.endWait()
	}
}
