package host

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// tellNotYet answers a client whose message has come too early. It leaves no receipt, so the id
// stays free, and nothing that comes after it is let through. The caller must be the worker.
//
// Unlike a failure, this is expected to pass, and a copy that lies in a paused node would then be applied behind its sender's back.
// A client that feared so could not go on to the very message that is waited for. So its copies are barred, whether or not it asks.
func (a *activation) tellNotYet(j *job, notYet *api.Error) {
	a.dropOut(j)
	switch attempt := j.send.Attempt; {
	case attempt.Number != 0 && a.shard.room() < ident.RoomSpent:
		a.settleFailure(j, notYet)
	case attempt.Settle:
		a.shard.answer(j, api.Ack{}, errNoRoom)
	default:
		a.answerWhenConfirmed(j, notYet)
	}
}

// tellInvalid answers a client whose body does not fit. It will never fit this program, so no retry could end a doubt
// about it, and its sender may ask for a bar. The caller must be the worker.
func (a *activation) tellInvalid(j *job, invalid *api.Error) {
	a.dropOut(j)
	switch {
	case !j.send.Attempt.Settle:
		a.answerWhenConfirmed(j, invalid) // a successor that runs another release may have applied this very id
	case a.shard.room() < ident.RoomSpent:
		a.settleFailure(j, invalid)
	default:
		a.shard.answer(j, api.Ack{}, errNoRoom)
	}
}

// turnBack answers a job at once if the message that it must wait for has just dropped out, and reports whether it did.
func (a *activation) turnBack(j *job, missing string) bool {
	if !a.shard.dropouts.has(a.actor, missing) {
		return false
	}
	a.dropOut(j)
	a.answerWhenConfirmed(j, errPredecessor(missing))
	return true
}

// dropOut has the jobs that wait for this one screened again, which turns them back.
func (a *activation) dropOut(j *job) {
	a.shard.dropouts.note(a.actor, j.id)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.order.recall(j.id, &a.mailbox)
}

const (
	dropoutLife = time.Second
	maxDropouts = 1 << 14
)

// dropouts are the ids that were lately told "not yet" or "invalid", or came after such a one. Their successors would wait
// out their time, and hold up the answers to their batches. It is only a hint: a wrong one costs a wait or a retry.
type dropouts struct {
	any   atomic.Bool
	mu    sync.Mutex
	until map[uint64]time.Time
	last  time.Time // of those
}

var dropoutSeed = maphash.MakeSeed()

func dropoutKey(a ident.Actor, id string) uint64 {
	return maphash.Comparable(dropoutSeed, [...]string{a.Type, a.Key, id})
}

func (d *dropouts) note(a ident.Actor, id string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.until == nil || len(d.until) >= maxDropouts {
		d.until = map[uint64]time.Time{}
	}
	d.last = time.Now().Add(dropoutLife)
	d.until[dropoutKey(a, id)] = d.last
	d.any.Store(true)
}

func (d *dropouts) has(a ident.Actor, id string) bool {
	if !d.any.Load() {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if now.After(d.last) {
		d.until = nil
		d.any.Store(false)
	}
	return now.Before(d.until[dropoutKey(a, id)])
}
