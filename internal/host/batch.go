package host

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Batch is sends that came together from one caller, which is that of the first.
// They may be for any shards. Those for one actor keep their order.
type Batch struct {
	// Sends have their Request set, which is the same on every try of one client request. So the gateway's own
	// retry is not reported as the client's duplicate. They are kept, even after their answers, and must never change.
	Sends    []*api.Send
	Deadline time.Time
	// Answer is called once for each send, on any goroutine. It must count a large reply
	// as its own memory, since the host stops counting it then.
	Answer func(i int, ack api.Ack, err error)
	// Done, unless nil, is called after the last of those. Neither may block.
	Done func()

	client  *client
	open    atomic.Int32
	arrived time.Time // zero unless one of its sends is timed
}

// SendBatch applies each message whose id has not been applied already. It never blocks.
func (h *Host) SendBatch(b *Batch) {
	b.client = h.clients.Of(b.Sends[0].Caller)
	b.open.Store(int32(len(b.Sends)))
	first := h.requests.Add(uint64(len(b.Sends))) - uint64(len(b.Sends))

	type part struct {
		slices ident.Range
		shard  *shard
		jobs   jobList
	}
	parts := make([]part, 0, 16)
	for i, s := range b.Sends {
		slice := s.Actor().Slice()
		at := slices.IndexFunc(parts, func(p part) bool { return p.slices.Contains(slice) })
		if at < 0 {
			sh := h.find(slice)
			if sh == nil {
				b.answer(i, api.Ack{}, ErrNotHost)
				continue
			}
			at, parts = len(parts), append(parts, part{slices: sh.session.Range(), shard: sh})
		}
		j := b.job(i)
		j.timed = (first+uint64(i))%admission.SampleEvery == 0
		if j.timed && b.arrived.IsZero() {
			b.arrived = time.Now()
		}
		parts[at].jobs.push(j)
	}
	b.Sends = nil // or one job in a slow mailbox would keep all their bodies
	for _, p := range parts {
		p.shard.acceptEach(admission.Client, p.jobs, func(j *job) ident.Actor { return j.send.Actor() })
	}
}

func (b *Batch) job(i int) *job {
	s := b.Sends[i]
	j := &job{kind: sendJob, message: s.Message, body: s.Body, trace: s.Trace, id: s.ID, after: s.FullStamps(), send: s, batch: b, index: i}
	if len(s.Body) <= covered/copies { // It is in this processor's cache now, and a busy actor's lane has no time to spare.
		j.fingerprint()
	}
	return j
}

func (b *Batch) answer(i int, ack api.Ack, err error) {
	if b.Answer(i, ack, err); b.Done != nil && b.open.Add(-1) == 0 {
		b.Done()
	}
}
