package host

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Batch is sends that came together from one caller, which is that of the first. They may be for any
// shards, but it is cheapest if those of a shard lie side by side. Those for one actor keep their order.
type Batch struct {
	// Sends have their Request set, which is the same on every try of one client request. So the gateway's own
	// retry is not reported as the client's duplicate. Their texts and bodies are kept, and must never change.
	Sends    []*api.Send
	Deadline time.Time
	// Answer is called once for each send, on any goroutine. It must count a large reply
	// as its own memory, since the host stops counting it then.
	Answer func(i int, ack api.Ack, err error)
	// Done, unless nil, is called after the last of those. Neither may block.
	Done func()

	open atomic.Int32
}

// SendBatch applies each message whose id has not been applied already. It never blocks.
func (h *Host) SendBatch(b *Batch) {
	b.open.Store(int32(len(b.Sends)))
	for i, s := range b.Sends {
		h.Send(s, s.Request, b.Deadline, func(ack api.Ack, err error) { b.answer(i, ack, err) })
	}
}

func (b *Batch) answer(i int, ack api.Ack, err error) {
	if b.Answer(i, ack, err); b.open.Add(-1) == 0 && b.Done != nil {
		b.Done()
	}
}
