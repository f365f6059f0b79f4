package host

import (
	"container/list"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// activation is an actor in memory. At most one worker has it at a time, and
// that is what makes its turns serial.
type activation struct {
	shard *shard
	typ   *app.Type
	actor ident.Actor
	// journal is read by the first turn, and belongs to the worker.
	journal *journal.Actor
	// working has its jobs' claims on the workspace, which is what bounds its unsaved turns.
	working admission.Holder
	// admitted is the cost of its jobs that have not been answered, but for the postponed.
	admitted atomic.Int64

	// Guarded by shard.mu.
	running    bool
	mailbox    []*job
	overdue    []uint64           // hashes of ids; see [activation.noteOverdue]
	postponed  map[string][]*wait // by the id that they wait for
	copies     map[string][]*wait // the same, by their jobs' own ids
	links      map[string][]*link // by the id that was repeated
	nPostponed int                // of waits and links

	unsaved int     // turns appended and not yet settled
	last    *flight // the latest of them
	lost    bool    // one was not saved

	onlyVisited bool // it has had no job but the sweep's, and so is not worth keeping

	idleAt *list.Element
	size   int64 // while idle
}

// flight is a turn between its append and its commit.
type flight struct {
	then []func(error) // answers that depend on it
	// Until it lands:
	turn   *pb.Record // nil for an aside
	before *flight
}

// review gives the activation a worker if it has work, or lets it rest if it has
// nothing left to wait for. The caller holds the lock.
func (a *activation) review() {
	switch {
	case a.running || a.shard.over || a.idleAt != nil:
	case len(a.mailbox) > 0:
		a.running = true
		a.shard.Memory.Force(goroutineCost)
		a.shard.workers.start(a)
	case a.unsaved > 0:
	case a.onlyVisited:
		delete(a.shard.actors, a.actor)
	case a.nPostponed == 0:
		a.shard.rest(a)
	case a.journal != nil && a.journal.Bytes() > a.nPostponed*jobOverhead:
		a.journal = nil // it may wait for minutes, and no budget counts it
	}
}

// next gives the worker a job, or takes the activation back from it.
func (a *activation) next() *job {
	a.shard.mu.Lock()
	defer a.shard.mu.Unlock()
	if len(a.mailbox) == 0 {
		a.running = false
		a.shard.Memory.Release(goroutineCost)
		a.review()
		return nil
	}
	j := a.mailbox[0]
	a.mailbox[0], a.mailbox = nil, a.mailbox[1:]
	return j
}

// takeOff notes a turn that is about to be appended, or with nil an aside.
func (a *activation) takeOff(turn *pb.Record) *flight {
	f, id := &flight{turn: turn}, turn.GetId()
	a.shard.mu.Lock()
	defer a.shard.mu.Unlock()
	f.before, a.last = a.last, f
	a.shard.appends.unsaved.Add(1)
	a.unsaved++
	a.recallCopies(id)
	a.recall(id)
	return f
}

// land notes the fate of a turn, and passes it on to those who depend on it.
func (a *activation) land(f *flight, err error) {
	a.shard.mu.Lock()
	a.shard.appends.settle(err)
	a.unsaved--
	f.turn, f.before = nil, nil
	a.lost = a.lost || err != nil
	if a.last == f {
		a.last = nil
	}
	a.review()
	a.shard.mu.Unlock()
	for _, then := range f.then {
		then(err)
	}
}

// unsavedTurn returns the turn that has consumed a client's id, if that has not landed.
func (a *activation) unsavedTurn(id string) *pb.Record {
	a.shard.mu.Lock()
	defer a.shard.mu.Unlock()
	for f := a.last; f != nil; f = f.before {
		if f.turn.GetId() == id {
			return f.turn
		}
	}
	return nil
}

// whenSaved calls then once every turn so far is saved, or one is known not to be.
// It is enough to watch the last, which the journal takes only after the others.
func (a *activation) whenSaved(then func(error)) {
	a.shard.mu.Lock()
	last, lost := a.last, a.lost
	if last != nil {
		last.then = append(last.then, then)
	}
	a.shard.mu.Unlock()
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
	sh := a.shard
	sh.workers.all.Go(func() {
		if sh.session.Log.Barrier(sh.session.Context()) != nil {
			denial = ErrNotHost
		}
		a.answerWhenSaved(j, api.Ack{}, denial)
	})
}

// load reads the actor from the journal, unless an earlier job has.
func (a *activation) load() error {
	if a.journal != nil {
		return nil
	}
	sh := a.shard
	actor, err := sh.session.Activate(a.actor)
	if err == nil {
		a.journal = actor
		sh.metrics.activations.Inc()
	}
	return err
}
