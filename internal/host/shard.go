package host

import (
	"container/list"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// activationOverhead is what an idle activation takes in parts of a fixed size.
const activationOverhead = 592

// mailboxWeight keeps a mailbox to an eighth of the memory that is free. A slow actor gives
// little back, and a dozen that each took half of what was left would leave nothing.
const mailboxWeight = 8

// shard is the activations under one journal session.
type shard struct {
	*Host
	session *journal.Session
	outbox  *outbox
	scan    *scan
	timers  *timers
	calls   *calls
	parking *parking
	sweeper *sweeper
	bells   bells
	turns   atomic.Uint64 // committed
	appends *progress

	mu        sync.Mutex // guards the activations too
	over      bool
	actors    map[ident.Actor]*activation
	idle      list.List // of *activation, the longest idle first
	idleBytes int64
}

func newShard(h *Host, session *journal.Session) *shard {
	sh := &shard{Host: h, session: session, appends: h.progressOf(session.Shard()), actors: map[ident.Actor]*activation{}}
	sh.scan = newScan(sh)
	sh.outbox, sh.timers = newOutbox(session), newTimers(sh, journal.Timers)
	sh.calls = newCalls(sh)
	sh.parking = &parking{shard: sh, wake: make(chan struct{}, 1), suspects: map[suspect]strikes{}}
	sh.sweeper = newSweeper(sh)
	return sh
}

// accept puts jobs in an actor's mailbox, activating it if need be, or turns
// them all away.
func (sh *shard) accept(actor ident.Actor, class admission.Class, jobs ...*job) {
	if err := sh.admit(actor, class, jobs); err != nil {
		for _, j := range jobs {
			j.done(api.Ack{}, err)
		}
	}
}

func (sh *shard) admit(actor ident.Actor, class admission.Class, jobs []*job) error {
	typ := sh.Types[actor.Type]
	if typ == nil {
		if jobs[0].id != "" {
			return errUnknownType(actor)
		}
		typ = &app.Type{Name: strings.Clone(actor.Type)} // without handlers, so its mail and timers get parked
	}
	cost := 0
	for _, j := range jobs {
		cost += j.cost()
	}
	var caller *admission.Holder
	if client := jobs[0].client; client != nil {
		caller = &client.working
	}

	sh.mu.Lock()
	defer sh.mu.Unlock()
	a, held := sh.actors[actor], caller.Weight()
	if a != nil {
		held = max(held, mailboxWeight*int(a.admitted.Load()))
	}
	switch {
	case sh.over:
		return ErrNotHost
	case !sh.Memory.Fits(class, held, cost):
		return sh.shed()
	case a == nil:
		// The key may be part of a request's buffer, which must not live as long.
		a = &activation{shard: sh, typ: typ, actor: ident.Actor{Type: typ.Name, Key: strings.Clone(actor.Key)}}
		a.working.Share, a.onlyVisited = actorShare, true
		sh.actors[a.actor] = a
	case a.idleAt != nil:
		sh.rouse(a)
	}
	a.onlyVisited = a.onlyVisited && class == admission.Background
	for _, j := range jobs {
		j.to, j.held = a, sh.Memory.Claim(caller)
		j.held.Set(j.cost())
		a.admitted.Add(int64(j.held.Bytes()))
	}
	if a.claimFront(jobs[0]) {
		a.mailbox = slices.Insert(a.mailbox, 0, jobs...)
	} else {
		a.mailbox = append(a.mailbox, jobs...)
	}
	a.review()
	return nil
}

func errUnknownType(a ident.Actor) error {
	return api.Errorf(api.CodeUnknownType, "the actor's host runs a program without the type %q", a.Type)
}

// answer ends an admitted job. It must not be called under the lock.
func (sh *shard) answer(j *job, ack api.Ack, err error) {
	j.to.admitted.Add(-int64(j.held.Bytes()))
	j.held.Release()
	if j.span != nil {
		j.span.End(failureOf(err))
	}
	j.done(ack, err)
	j.work.Release() // only now has the reply been counted by whoever takes it on
}

// rest keeps an activation that has nothing to do, for as long as the shard's
// share of the memory budget allows. All that it knows is on the disk.
func (sh *shard) rest(a *activation) {
	a.size = activationOverhead + int64(len(a.actor.Key))
	if a.journal != nil {
		a.size += int64(a.journal.Bytes())
	}
	a.mailbox, a.overdue = nil, nil
	a.idleAt = sh.idle.PushBack(a)
	sh.idleBytes += a.size
	share := sh.shardBudget()
	sh.evictDownTo(share - sh.session.TrimFilter(share/filterPart) - sh.session.FeedBytes())
}

// filterPart is how many times larger a shard's budget is than its filter of ids may grow.
const filterPart = 2

// shardBudget is each hosted shard's part of the MemoryBudget.
func (h *Host) shardBudget() int64 { return h.MemoryBudget / int64(max(len(*h.shards.Load()), 1)) }

func (h *Host) filterBudget() int64 { return h.shardBudget() / filterPart }

func (sh *shard) evictDownTo(bytes int64) {
	for sh.idleBytes > bytes {
		oldest := sh.idle.Front().Value.(*activation)
		sh.rouse(oldest)
		delete(sh.actors, oldest.actor)
	}
}

func (sh *shard) rouse(a *activation) {
	sh.idle.Remove(a.idleAt)
	sh.idleBytes -= a.size
	a.idleAt = nil
}

// close sends away the jobs that have not had their turn. Those that have are
// answered by the journal.
func (sh *shard) close() {
	var jobs []*job
	sh.mu.Lock()
	sh.over = true
	for _, a := range sh.actors {
		if a.idleAt == nil {
			for id := range a.postponed {
				a.recall(id)
			}
			for id, links := range a.links {
				for _, l := range slices.Clone(links) {
					a.dropLink(id, l)
				}
			}
			jobs, a.mailbox = append(jobs, a.mailbox...), nil
		}
	}
	sh.mu.Unlock()
	for _, j := range jobs {
		sh.answer(j, api.Ack{}, ErrNotHost)
	}
}
