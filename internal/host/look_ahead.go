package host

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// A mailbox of at least lookAheadFrom jobs has the first lookAheadJobs looked up beforehand, whenever half as many have had their turns.
const lookAheadFrom, lookAheadJobs = 64, 512

// lookAhead is for the worker: see [journal.LookAhead].
func (a *activation) lookAhead() {
	from, jobs := lookAheadFrom, lookAheadJobs
	if a.shard.Eager {
		from, jobs = 1, 3
	}
	if a.sinceLookAhead++; int(a.sinceLookAhead) < jobs/2 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	n := min(a.mailbox.length, jobs)
	if n < from {
		a.sinceLookAhead -= int16(from)
		return
	}
	ahead := a.journal.LookAhead(n)
	bodies := make([]bodyAhead, 0, n)
	a.sinceLookAhead, a.lookedAhead = int16(jobs-n)/2, true
	for j := a.mailbox.first; n > 0; j, n = j.next, n-1 {
		if j.kind == sendJob {
			ahead.AddID(j.id)
			bodies = addBodyAhead(bodies, j)
		} else if j.kind == mailJob && j.number == 1 {
			ahead.AddSender(j.from)
		}
	}
	a.shard.workers.all.Go(ahead.Run)
	if len(bodies) > 0 {
		a.shard.workers.all.Go(func() { readAhead(bodies) })
	}
}

// bodyAhead is a client's message that another goroutine decodes and digests, which is a
// quarter of a small turn. No turn waits for that: one that comes first does the work itself.
type bodyAhead struct {
	handler *app.Handler
	message string
	body    []byte

	done     atomic.Bool // the rest may be read
	read     app.ReadBody
	identity journal.Identity
}

// addBodyAhead leaves out what is large, since no budget counts the decoded message. There must be room in bodies.
func addBodyAhead(bodies []bodyAhead, j *job) []bodyAhead {
	if j.ahead != nil || len(j.body) > covered/copies {
		return bodies
	}
	handler := j.to.typ.Handlers[j.message]
	if handler == nil || handler.ReadAhead == nil {
		return bodies
	}
	bodies = append(bodies, bodyAhead{handler: handler, message: j.message, body: j.body})
	j.ahead = &bodies[len(bodies)-1]
	return bodies
}

func readAhead(bodies []bodyAhead) {
	for i := range bodies {
		b := &bodies[i]
		read, fits := b.handler.ReadAhead(b.body)
		b.body = nil // or one slow job would keep all the requests
		if fits {
			b.read, b.identity = read, journal.IdentityOf(b.message, read.Identity)
			b.done.Store(true)
		}
	}
}

// ready is nil unless there is a body, and it has been read.
func (b *bodyAhead) ready() *app.ReadBody {
	if b == nil || !b.done.Load() {
		return nil
	}
	return &b.read
}

// identity is what a client's receipt keeps of the identity that its handler has given.
func (j *job) identity(given app.Identity) journal.Identity {
	if read := j.ahead.ready(); read != nil && read.Identity == given {
		return j.ahead.identity
	}
	return journal.IdentityOf(j.message, given)
}
