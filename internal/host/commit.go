package host

import (
	"runtime"
	"slices"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// pendingWrite is a turn or an aside, from its draft to its commit.
type pendingWrite struct {
	job   *job   // nil once it has ended
	bytes int64  // that it adds to its shard's backlog
	saved func() // answers the job of an aside; nil for a turn

	// What a turn's commit releases.
	position ident.Position
	receipt  *pb.Receipt // an aside has one only if it is a stand-in
	mail     []journal.Sent
	calls    []journal.Listing
	timers   []app.Timer

	// Guarded by the activation's lock.
	then   []func(error) // answers that depend on it
	before *pendingWrite
}

// id is the client's id that it consumes, if any.
func (w *pendingWrite) id() string {
	if w.saved != nil && w.receipt == nil {
		return ""
	}
	return w.job.id
}

// commit is the pending writes of one batch. They are appended together, and settled together.
type commit struct {
	shard  *shard
	writes []*pendingWrite
	room   []pendingWrite // for those to come
	drafts journal.Group
	times  *journal.Times // nil unless one of its jobs is timed
}

func newCommit(sh *shard, writes int) *commit {
	return &commit{shard: sh, writes: make([]*pendingWrite, 0, writes), room: make([]pendingWrite, writes)}
}

// add lets the actor's next turn see a draft.
func (c *commit) add(d *journal.Draft, next pendingWrite) {
	if len(c.room) == 0 {
		c.room = make([]pendingWrite, 1)
	}
	w := &c.room[0]
	*w, c.room, c.writes = next, c.room[1:], append(c.writes, w)
	w.bytes, w.calls = int64(d.Weight()), append(w.calls, d.Unparked()...)
	w.job.to.beginWrite(w)
	c.drafts.Stage(d)
}

// begin appends the drafts.
func (c *commit) begin() {
	c.shard.appends.unsaved.Add(int64(len(c.writes)))
	c.noteUnsaved(+1)
	if slices.ContainsFunc(c.writes, func(w *pendingWrite) bool { return w.job.timed }) {
		c.times = c.drafts.Time()
	}
	c.drafts.Append(c.settle)
}

func (c *commit) noteUnsaved(sign int64) {
	var bytes int64
	for i, w := range c.writes {
		if w.job.kind == timerJob {
			c.shard.unsavedTimers.Add(sign)
		}
		bytes += w.bytes
		if client := w.job.client(); i+1 == len(c.writes) || c.writes[i+1].job.client() != client {
			c.shard.noteUnsaved(client, sign*bytes)
			bytes = 0
		}
	}
}

// settle answers the jobs, once the journal has decided. After an error, any of them may or may not be saved.
func (c *commit) settle(err error) {
	sh := c.shard
	c.warm()
	c.noteUnsaved(-1)
	memory, turns := admission.Tab{Budget: sh.Memory}, 0
	for _, w := range c.writes {
		if w.job.discharge(&memory); w.saved == nil {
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
		sh.slowSaves.note(c.writes, sh.began)
	}
	for _, w := range c.writes {
		switch {
		case err != nil:
			w.job.tell(api.Ack{}, ErrLost)
		case w.saved != nil:
			sh.calls.expectAll(w.job.to.actor, w.calls)
			w.saved()
		default:
			w.release()
			if w.job.timed {
				sh.metrics.steps.observe(w.job, c.times)
			}
		}
	}

	sh.appends.settle(len(c.writes), err)
	sh.mu.Lock()
	for _, w := range c.writes {
		w.job.to.endWrite(w, err)
	}
	sh.unlock()
	for _, w := range c.writes {
		for _, then := range w.then {
			then(err)
		}
	}
}

// warm is [lane.warm] for the answers. All has left the processor's cache during the commit.
func (c *commit) warm() {
	var warmth byte
	for _, w := range c.writes {
		warmth += byte(w.job.kind) + byte(w.job.index) + byte(w.receipt.GetPosition()) + byte(len(w.timers))
	}
	for _, w := range c.writes {
		a := w.job.to
		warmth += byte(a.name.Hash()) + byte(len(a.actor.Key)) + byte(a.admitted.Load()) + byte(len(w.receipt.GetReply()))
	}
	runtime.KeepAlive(warmth)
}

// actors yields the actor of each turn.
func (c *commit) actors(yield func(ident.Actor) bool) {
	for _, w := range c.writes {
		if w.saved == nil && !yield(w.job.to.actor) {
			return
		}
	}
}

// release lets a committed turn be seen. Nothing else does.
func (w *pendingWrite) release() {
	j, a, sh := w.job, w.job.to, w.job.to.shard
	sh.watchers.notify(a.actor, w.position)
	for _, sent := range w.mail {
		sh.relay.post(sh.outbox, sent)
	}
	sh.calls.expectAll(a.actor, w.calls)
	for _, timer := range w.timers {
		if timer.Call == nil && timer.Message != "" {
			sh.timers.expect(a.actor.Slice(), timer.DueMs)
		}
	}
	if w.receipt == nil { // mail and timers are consumed even if refused
		j.tell(api.Ack{Position: w.position, Token: sh.session.Token()}, nil)
	} else {
		j.tell(journal.Answer(w.receipt))
	}
}
