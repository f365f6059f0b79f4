package host

import (
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// phase is where an activation is in its life.
type phase uint8

const (
	waiting   phase = iota // for commits or for predecessors, with an empty mailbox
	scheduled              // it is in the run queue, or in a lane
	idle                   // it is among the idlers
	dropped                // the shard has forgotten it, and may have another for its actor
)

// costUnit is in bytes, and lets a mailbox be counted in 32 bits. Every idle actor pays for those counts.
const costUnit = 64

// activation is an actor in memory. The goroutine that runs its [lane] is its worker.
type activation struct {
	// Guarded by shard.mu. These, the name and the journal are all that its eviction reads.
	phase       phase
	onlyVisited bool  // it has had no job but the sweep's, and so is not worth keeping
	listed      bool  // among the idlers
	usedAgain   bool  // since it joined them
	packable    bool  // as it last left a lane
	size        int32 // likewise
	sameHash    *activation

	name journal.Name

	// These belong to the worker.
	journal        *journal.Actor // is read by the first turn
	lane           *lane
	quota          int16 // how many more jobs it may run before it leaves that
	sinceLookAhead int16 // jobs
	lookedAhead    bool  // since it was last idle

	shard     *shard
	typ       *app.Type
	actor     ident.Actor
	nextReady *activation // guarded by shard.mu

	// working has its jobs' claims on the workspace, which is what bounds its unsaved turns.
	working admission.Holder
	// admitted is the cost of its jobs that have not been answered, but for the postponed, in [costUnit].
	admitted atomic.Int32
	// promised is the part of that which is not clients'.
	promised atomic.Int32

	// mu guards the rest, so that a turn needs no lock that another actor's does. It is taken after shard.mu.
	mu      sync.Mutex
	mailbox mailbox
	overdue *overdueIDs
	order   orderBuffer
	unsaved unsavedWrites
}

// review queues the activation if it has work, or lets it rest if it has
// nothing left to wait for. The caller holds both locks.
func (a *activation) review() {
	switch sh := a.shard; {
	case a.phase == scheduled || a.phase == dropped || sh.over.Load():
	case a.mailbox.length > 0:
		if a.phase == idle {
			sh.idle.remove(a)
		}
		a.phase = scheduled
		sh.tab.Add(goroutineCost) // which it may need at any time
		sh.ready.push(a)
	case a.phase == idle || a.unsaved.count > 0:
	case a.onlyVisited:
		a.drop()
	case a.order.count == 0:
		a.phase, a.overdue = idle, nil
		if a.lookedAhead && a.journal != nil {
			a.journal.DropLookAhead()
		}
		a.lookedAhead = false
		sh.idle.add(a)
	case a.journal != nil && a.journal.Bytes() > int(a.order.count)*jobOverhead:
		a.journal = nil // it may wait for minutes, and no budget counts it
		a.packable, a.size = sizeOfIdle(a)
	}
}

func (a *activation) drop() {
	a.phase = dropped
	a.shard.actors.remove(a)
}

// change is for a goroutine other than the worker to end a wait. It calls f under both locks.
func (a *activation) change(f func()) {
	a.shard.mu.Lock()
	defer a.shard.unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
	a.review()
}

// backlog is what counts against a new job of that class. Clients give way to all work, and promised work to none of theirs.
func (a *activation) backlog(class admission.Class) int {
	if class == admission.Promised {
		return costUnit * int(a.promised.Load())
	}
	return costUnit * int(a.admitted.Load())
}

// takeOn admits a job that the actor's own work has given rise to, whether or not there is room.
func (a *activation) takeOn(j *job, caller *admission.Holder) {
	j.to, j.held = a, a.shard.Memory.Claim(caller)
	j.held.Set(j.cost())
	j.count(+1)
}

// next gives a lane a job, or nil if the activation has had its part of the batch.
func (a *activation) next(l *lane) *job {
	if a.quota == 0 {
		return nil
	}
	a.lane, a.quota = l, a.quota-1
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.mailbox.pop()
}

// leaveLane is for a caller that holds the shard's lock.
func (a *activation) leaveLane() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.phase, a.lane = waiting, nil
	a.packable, a.size = sizeOfIdle(a) // while the processor's cache still has the actor
	a.shard.tab.Add(-goroutineCost)
	a.review()
}

// drain takes all the jobs that have not begun.
func (a *activation) drain() (jobs jobList) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.order.drain(&a.mailbox)
	jobs, a.mailbox = a.mailbox.jobList, mailbox{}
	return jobs
}

// beginWrite notes a turn or an aside that is about to be appended.
func (a *activation) beginWrite(w *pendingWrite) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unsaved.begin(w)
	if a.order.count > 0 {
		a.order.recallCopies(w.id(), &a.mailbox)
		a.order.recall(w.id(), &a.mailbox)
		a.resumeKept(w.id())
	}
}

// endWrite notes whether it was saved. The caller holds the shard's lock.
func (a *activation) endWrite(w *pendingWrite, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unsaved.end(w, err)
	a.review()
}

// unsavedSend returns the message whose turn has consumed a client's id, if that turn is still pending.
func (a *activation) unsavedSend(id string) *api.Send {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.unsaved.sendOf(id)
}

// whenSaved calls then once every turn so far is saved, or one is known not to be.
// It is enough to watch the last, which the journal takes only after the others.
func (a *activation) whenSaved(then func(error)) {
	a.mu.Lock()
	last, lost := a.unsaved.last, a.unsaved.lost
	if last != nil {
		last.then = append(last.then, then)
	}
	a.mu.Unlock()
	switch {
	case last != nil:
	case lost:
		then(ErrLost)
	default:
		then(nil)
	}
}

// answerWhenSaved is for an answer that may depend on turns that are not yet saved.
func (a *activation) answerWhenSaved(j *job, ack api.Ack, err error) {
	a.whenSaved(func(unsaved error) {
		if unsaved != nil {
			ack, err = api.Ack{}, ErrLost
		}
		a.shard.answer(j, ack, err)
	})
}

// answerWhenConfirmed gives an answer that commits nothing and that a later turn
// could make untrue, such as "not applied" or "not parked". A host that has been
// replaced would give it from a state that its successor has left behind, so a
// majority must first confirm that there is none. The caller must be a worker.
func (a *activation) answerWhenConfirmed(j *job, denial error) {
	a.ackWhenConfirmed(j, api.Ack{}, denial)
}

// ackWhenConfirmed is answerWhenConfirmed for an answer that need not be an error.
func (a *activation) ackWhenConfirmed(j *job, ack api.Ack, err error) {
	a.shard.whenConfirmed(func(stillHost bool) {
		if !stillHost {
			ack, err = api.Ack{}, ErrNotHost
		}
		a.answerWhenSaved(j, ack, err)
	})
}

// load reads the actor from the journal, unless an earlier job has.
func (a *activation) load() error {
	if a.journal != nil {
		return nil
	}
	sh := a.shard
	actor, err := sh.session.Load(a.name)
	if err == nil {
		a.journal = actor
		sh.metrics.activations.Inc()
	}
	return err
}
