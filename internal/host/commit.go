package host

import (
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// flight is a turn or an aside, from its draft to its commit.
type flight struct {
	job   *job   // nil once it has landed
	bytes int64  // that it adds to its shard's backlog
	saved func() // answers the job of an aside; nil for a turn

	// What a turn's commit releases.
	position ident.Position
	receipt  *pb.Receipt
	mail     []journal.Sent
	calls    []journal.Listing
	timers   []app.Timer

	// Guarded by the activation's lock.
	then   []func(error) // answers that depend on it
	before *flight
}

// id is the client's id that it consumes, if any.
func (f *flight) id() string {
	if f.saved != nil {
		return ""
	}
	return f.job.id
}

// commit is the flights of one batch. They are appended together, and settled together.
type commit struct {
	shard   *shard
	flights []*flight
	room    []flight // for those to come
	drafts  journal.Group
}

func newCommit(sh *shard, flights int) *commit {
	return &commit{shard: sh, flights: make([]*flight, 0, flights), room: make([]flight, flights)}
}

// add lets the actor's next turn see a draft.
func (c *commit) add(d *journal.Draft, next flight) {
	if len(c.room) == 0 {
		c.room = make([]flight, 1)
	}
	f := &c.room[0]
	*f, c.room, c.flights = next, c.room[1:], append(c.flights, f)
	f.bytes, f.calls = int64(d.Weight()), append(f.calls, d.Unparked()...)
	f.job.to.takeOff(f)
	c.drafts.Stage(d)
}

// begin appends the drafts.
func (c *commit) begin() {
	c.shard.appends.unsaved.Add(int64(len(c.flights)))
	c.noteUnsaved(+1)
	c.drafts.Append(c.settle)
}

func (c *commit) noteUnsaved(sign int64) {
	var bytes int64
	for i, f := range c.flights {
		bytes += f.bytes
		if client := f.job.client(); i+1 == len(c.flights) || c.flights[i+1].job.client() != client {
			c.shard.noteUnsaved(client, sign*bytes)
			bytes = 0
		}
	}
}

// settle answers the jobs, once the journal has decided. After an error, any of them may or may not be saved.
func (c *commit) settle(err error) {
	sh := c.shard
	c.noteUnsaved(-1)
	memory, turns := admission.Tab{Budget: sh.Memory}, 0
	for _, f := range c.flights {
		if f.job.discharge(&memory); f.saved == nil {
			turns++
		}
	}
	memory.Settle()
	if err != nil {
		sh.metrics.unsaved(err).Add(float64(turns))
	} else {
		sh.metrics.turns.Add(float64(turns))
		sh.turns.Add(uint64(turns))
		sh.heat.count(c.actors)
	}
	for _, f := range c.flights {
		switch {
		case err != nil:
			f.job.tell(api.Ack{}, ErrLost)
		case f.saved != nil:
			sh.calls.expectAll(f.job.to.actor, f.calls)
			f.saved()
		default:
			f.release()
		}
	}

	sh.appends.settle(len(c.flights), err)
	sh.mu.Lock()
	for _, f := range c.flights {
		f.job.to.land(f, err)
	}
	sh.unlock()
	for _, f := range c.flights {
		for _, then := range f.then {
			then(err)
		}
	}
}

// actors yields the actor of each turn.
func (c *commit) actors(yield func(ident.Actor) bool) {
	for _, f := range c.flights {
		if f.saved == nil && !yield(f.job.to.actor) {
			return
		}
	}
}

// release lets a committed turn be seen. Nothing else does.
func (f *flight) release() {
	j, a, sh := f.job, f.job.to, f.job.to.shard
	sh.bells.ring(a.actor, f.position)
	for _, sent := range f.mail {
		sh.relay.post(sh.outbox, sent)
	}
	sh.calls.expectAll(a.actor, f.calls)
	for _, timer := range f.timers {
		if timer.Call == nil && timer.Message != "" {
			sh.timers.expect(a.actor.Slice(), timer.DueMs)
		}
	}
	if f.receipt == nil { // mail and timers are consumed even if refused
		j.tell(api.Ack{Position: f.position, Token: sh.session.Token()}, nil)
	} else {
		j.tell(journal.Answer(f.receipt))
	}
}
