package host

import (
	"context"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// A host's memory is in three places. A job is charged to [Config.Memory] from its
// admission to its answer. What a turn or a read works with (states, replies, pages,
// unsaved rows) is charged to the workspace. And idle activations are a cache.
//
// Only the workspace is waited for by work that has begun. Nobody waits there while holding
// any of it, and all that is held comes back by a commit, an answer or a time-out.

const (
	// copies is how many times a turn or a read has its data in memory at once: as it was
	// read, decoded, encoded again, and in the entry or the answer.
	copies = 4
	// covered is the workspace that the overhead of a job and its goroutine pay for. Most
	// turns need no more, and never touch the workspace.
	covered = 4 << 10
	// largeWork waits apart, so that the rest never queues behind it.
	largeWork = 256 << 10
	// goroutineCost is the stack of a worker or of a read.
	goroutineCost = 8 << 10
	// actorShare is how much of the workspace that is free one actor's unsaved turns may hold.
	actorShare = 1. / 4
)

// client is what one caller has of [Config.Memory].
type client struct {
	working   admission.Holder
	postponed atomic.Int64     // the cost of those of its jobs that wait for predecessors
	unsaved   atomic.Int64     // the bytes of its turns that wait for their commits
	watching  admission.Holder // apart, or it would keep out its own sends just by being idle

	kept keptAccount
}

// noteUnsaved takes a nil client for that of mail and timers.
func (all *commons) noteUnsaved(c *client, bytes int64) {
	if c != nil {
		all := c.unsaved.Add(bytes)
		bytes = min(all, lightUnsaved) - min(all-bytes, lightUnsaved)
	}
	all.spared.Add(bytes)
}

// AdmitRead claims memory for the goroutine of a client's read, or refuses it.
func (h *Host) AdmitRead(who api.Caller, watch bool) (admission.Claim, error) {
	c := h.clients.Of(who)
	holder := &c.working
	if watch {
		holder = &c.watching
	}
	claim := h.Memory.Claim(holder)
	if !h.Memory.Fits(admission.Client, holder.Weight(), goroutineCost) {
		return claim, h.shed()
	}
	claim.Set(goroutineCost)
	return claim, nil
}

func (c *commons) shed() error {
	c.Queue.Refused(admission.ErrMemory)
	return admission.ErrMemory
}

// workspace is the memory that turns and reads work in. Its methods take the size of their data.
type workspace struct{ small, large *admission.Budget }

func newWorkspace(bytes int64) workspace {
	return workspace{admission.NewBudget(bytes / 4), admission.NewBudget(bytes / 4 * 3)}
}

func (w workspace) need(size int) (*admission.Budget, int) {
	n := max(copies*size-covered, 0)
	if n < largeWork {
		return w.small, n
	}
	return w.large, n
}

// reserve grows a claim to suit data of that size, if there is room now.
func (w workspace) reserve(c *admission.Claim, holder *admission.Holder, size int) bool {
	budget, n := w.need(size)
	if n <= c.Bytes() {
		return true
	} else if c.Of(budget) {
		return c.GrowTo(n)
	}
	moved := budget.Claim(holder)
	if !moved.Grow(n) {
		return false
	}
	c.Release()
	*c = moved
	return true
}

// suits reports whether a claim has all that data of that size can be given.
func (w workspace) suits(c *admission.Claim, size int) bool {
	budget, n := w.need(size)
	return c.Bytes() >= min(n, budget.Largest())
}

// wait gives up a claim, and waits for one that suits the data. It may leave out some of what is guessed.
func (w workspace) wait(ctx context.Context, class admission.Class, c *admission.Claim, holder *admission.Holder, short shortage) bool {
	c.Release()
	budget, n := w.need(short.size)
	_, sure := w.need(short.size - short.guessed)
	*c = budget.Claim(holder)
	return c.WaitOrPass(ctx, class, n, sure)
}

// settle makes a claim suit data that is in memory already.
func (w workspace) settle(c *admission.Claim, holder *admission.Holder, size int) {
	budget, n := w.need(size)
	old := *c
	if c.Of(budget) {
		c.Set(n)
		return
	}
	*c = budget.Claim(holder)
	c.Set(n)
	old.Release()
}

func (j *job) class() admission.Class {
	if j.kind == sendJob {
		return admission.Client
	}
	return admission.Promised
}

// swelling is how much larger than its JSON a client has made its message, where that is worth counting.
func (j *job) swelling(handler *app.Handler) int {
	if j.kind != sendJob || len(j.body) <= covered/copies || handler.Decoded == nil {
		return 0
	}
	return max(handler.Decoded(j.body)-len(j.body), 0)
}

// shortage means that a job has had no effect, and needs room for data of this size.
type shortage struct {
	size    int
	guessed int // of that: what other runs of its handler have written
}

func (shortage) Error() string { return "no room in the workspace" }

// reserve has a job claim room for the actor's state and for so much beside it.
func (a *activation) reserve(j *job, beside int) error {
	size := len(a.journal.State().Data) + beside
	if !a.shard.workspace.reserve(&j.work, &a.working, size) {
		return shortage{size: size}
	}
	return nil
}

// reserveForRun is reserve for a run that is expected to write so much more.
//
// One actor that writes megabytes must not put all the others of its handler in line with the largest
// work. So a job that has passed that line runs in the room that it was given, as when a forecast is wrong.
func (a *activation) reserveForRun(j *job, beside, expected int) error {
	if j.onTrial {
		expected = j.wrote
	}
	if a.reserve(j, beside+expected) == nil {
		return nil
	}
	return j.shortOf(len(a.journal.State().Data)+beside, expected)
}

// shortOf is the shortage of a job that has data of that size, and is expected to write so much more.
func (j *job) shortOf(size, expected int) shortage {
	return shortage{size: size + expected, guessed: max(expected-j.wrote, 0)}
}

// countOutput has a job claim room for what its handler has written. If there is none, the job's
// next run keeps as much reserved as this one wrote. But a run that had a place may overdraw the
// workspace by a little, since there are few places and to run again would cost more.
func (a *activation) countOutput(j *job, written, given int) error {
	workspace, added := a.shard.workspace, written-given
	mustFit := added >= largeWork || added > covered && !j.run.placed
	if mustFit && written <= limits.Output && !workspace.reserve(&j.work, &a.working, written) {
		j.wrote = added
		return shortage{size: written}
	}
	if written > largeWork {
		workspace.settle(&j.work, &a.working, written)
	}
	return nil
}

// awaitRoom waits for what a job was short of. Any number of actors may wait, so each
// first lets go of its state, which it can once that is saved.
func (a *activation) awaitRoom(j *job, short shortage) error {
	j.onTrial = false
	a.lane.handOn()
	saved := make(chan error, 1)
	a.whenSaved(func(err error) { saved <- err })
	if <-saved != nil {
		return journal.ErrEnded
	}
	session := a.shard.session.Context()
	ctx := session
	if j.kind == sendJob {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, j.batch.Deadline)
		defer cancel()
	}
	if a.reserve(j, short.size-len(a.journal.State().Data)) == nil {
		return nil // only its own turns were in the way
	}
	a.journal = nil
	switch {
	case a.waitInLine(ctx, j, short):
		j.onTrial = short.guessed > 0 && !a.shard.workspace.suits(&j.work, short.size)
		return nil
	case session.Err() != nil:
		return journal.ErrEnded
	}
	return errTooLate
}

// keep has a read's result counted until ctx ends, by when the caller has passed it on.
func keep(ctx context.Context, c admission.Claim) {
	if c.Bytes() > 0 {
		context.AfterFunc(ctx, c.Release)
	}
}

// charge tells the queue of work on data of that size, since it knows only the size of a request.
// It may wait, so the data must be claimed. That claim is what holds back more such work.
func (c *commons) charge(ctx context.Context, class admission.Class, size int) {
	if size > covered {
		c.Queue.Charge(c.Queue.Pay(ctx, class, admission.CostOf(size)))
	}
}
