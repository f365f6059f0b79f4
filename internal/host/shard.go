package host

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host/guard"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// mailboxWeight keeps a mailbox to an eighth of the memory that is free. A slow actor gives
// little back, and a dozen that each took half of what was left would leave nothing.
const mailboxWeight = 8

// shard is the activations under one journal session.
type shard struct {
	*Host
	session  *journal.Session
	term     *guard.Term
	outbox   *outbox
	scan     *scan
	timers   *timers
	calls    *calls
	parking  *parking
	sweeper  *sweeper
	watchers watchers
	began    time.Time
	turns    atomic.Uint64 // committed
	appends  *progress

	slowSaves     slowSaves
	unconfirmed   unconfirmed
	unsavedTimers atomic.Int64 // see [shard.awaitTimerRoom]

	over atomic.Bool // set under the lock

	mu     sync.Mutex // see [shard.unlock]
	actors actorTable
	ready  runQueue
	idle   idlers
	tab    admission.Tab // on Memory
}

func newShard(h *Host, session *journal.Session) *shard {
	sh := &shard{Host: h, session: session, appends: h.progressOf(session.Shard())}
	sh.ready, sh.tab = newRunQueue(), admission.Tab{Budget: h.Memory}
	sh.scan, sh.began = newScan(sh), time.Now()
	sh.outbox, sh.timers = newOutbox(session), newTimers(sh, journal.Timers)
	sh.calls = newCalls(sh)
	sh.parking = &parking{shard: sh, wake: make(chan struct{}, 1), suspects: map[suspect]strikes{}}
	sh.sweeper = newSweeper(sh)
	return sh
}

// unlock releases the lock, and does once what any number of changes under it call for.
func (sh *shard) unlock() {
	if sh.tab.Settle(); sh.idle.grown {
		sh.fitIdle()
	}
	l := sh.ready.laneToStart(sh)
	if sh.mu.Unlock(); l != nil {
		sh.workers.start(l)
	}
}

// accept puts jobs in an actor's mailbox, activating it if need be, or turns
// them all away.
func (sh *shard) accept(actor ident.Actor, class admission.Class, jobs ...*job) {
	acceptAll(class, []arrival{{shard: sh, actor: actor, jobs: listOf(jobs...)}})
}

// arrival is jobs for one actor, which are admitted or refused together.
type arrival struct {
	shard   *shard // nil once that is decided
	actor   ident.Actor
	jobs    jobList
	refusal error
}

// acceptAll is accept for many. It takes each shard's lock once, so that a lane finds them all.
func acceptAll(class admission.Class, all []arrival) {
	for i := range all {
		if sh := all[i].shard; sh != nil {
			sh.mu.Lock()
			for k := i; k < len(all); k++ {
				if a := &all[k]; a.shard == sh {
					a.shard, a.refusal = nil, sh.admit(a.actor, class, a.jobs)
				}
			}
			sh.unlock()
		}
		for a := &all[i]; a.refusal != nil && a.jobs.length > 0; {
			a.jobs.pop().tell(api.Ack{}, a.refusal)
		}
	}
}

// acceptEach is accept for jobs of any actors. Each is judged by itself, but one that
// comes after another of them shares that one's refusal, since it could only wait in vain.
func (sh *shard) acceptEach(class admission.Class, jobs jobList, actorOf func(*job) ident.Actor) {
	type message struct {
		actor ident.Actor
		id    string
	}
	var (
		refused jobList
		reasons = map[message]error{}
	)
	sh.mu.Lock()
	for j := jobs.pop(); j != nil; j = jobs.pop() {
		var err error
		actor := actorOf(j)
		for _, p := range j.after {
			err = cmp.Or(err, reasons[message{actor, p.ID}])
		}
		if err == nil {
			err = sh.admit(actor, class, listOf(j))
		}
		if err != nil {
			refused.push(j)
			reasons[message{actor, j.id}] = err
		}
	}
	sh.unlock()
	for j := refused.pop(); j != nil; j = refused.pop() {
		j.tell(api.Ack{}, reasons[message{actorOf(j), j.id}])
	}
}

// admit is for a caller that holds the lock.
func (sh *shard) admit(actor ident.Actor, class admission.Class, jobs jobList) error {
	var (
		caller     *admission.Holder
		held, cost int
	)
	if client := jobs.first.client(); client != nil {
		if caller = &client.working; sh.Types[actor.Type] == nil {
			return errUnknownType(actor)
		}
	}
	for j := jobs.first; j != nil; j = j.next {
		cost += j.cost()
	}
	a := sh.actors.find(actor)
	if a != nil {
		held = max(held, mailboxWeight*a.backlog(class))
	}
	switch {
	case sh.over.Load():
		return ErrNotHost
	case jobs.first.mayBeShed() && !sh.tab.Fits(class, caller, held, cost):
		return sh.shed()
	case a == nil:
		a = sh.activate(actor)
	}
	a.onlyVisited = a.onlyVisited && class == admission.Background
	for j := jobs.first; j != nil; j = j.next {
		j.to, j.held = a, sh.tab.Claim(caller, j.cost())
		j.count(+1)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.overdue.claimFront(jobs.first) {
		a.mailbox.cutIn(jobs)
	} else {
		a.mailbox.add(jobs)
	}
	a.review()
	return nil
}

// activate copies the actor's name, which may be part of a request's buffer. That must not live as long.
func (sh *shard) activate(actor ident.Actor) *activation {
	typ := sh.Types[actor.Type]
	if typ == nil {
		typ = &app.Type{Name: strings.Clone(actor.Type)} // without handlers, so its mail and timers get parked
	}
	name := journal.NameOf(actor)
	a := &activation{shard: sh, typ: typ, name: name, actor: ident.Actor{Type: typ.Name, Key: name.Key(typ.Name)}}
	a.working.Share, a.onlyVisited = actorShare, true
	sh.actors.add(a)
	return a
}

func errUnknownType(a ident.Actor) error {
	return api.Errorf(api.CodeUnknownType, "the actor's host runs a program without the type %q", a.Type)
}

// answer ends an admitted job. It must not be called under a lock.
func (sh *shard) answer(j *job, ack api.Ack, err error) {
	memory := admission.Tab{Budget: sh.Memory}
	j.discharge(&memory)
	memory.Settle()
	j.tell(ack, err)
}

// shardBudget is each hosted shard's part of the MemoryBudget.
func (h *Host) shardBudget() int64 { return h.MemoryBudget / int64(max(len(*h.shards.Load()), 1)) }

// close sends away the jobs that have not had their turn. Those that have are
// answered by the journal.
func (sh *shard) close() {
	var jobs jobList
	sh.mu.Lock()
	sh.over.Store(true)
	for a := range sh.actors.all() {
		if a.phase != idle {
			jobs = jobs.before(a.drain())
		}
	}
	sh.mu.Unlock()
	for j := jobs.pop(); j != nil; j = jobs.pop() {
		sh.answer(j, api.Ack{}, ErrNotHost)
	}
}
