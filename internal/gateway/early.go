package gateway

import (
	"github.com/keelhaul/keelhaul/internal/base/zztrace"
	"encoding/binary"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A batch is complete when its slowest send is: that of a slow actor, or of the shard with the slowest follower. So a
// client that can take them gets acknowledgements ahead of the rest: see [api.EarlyType]. Each such part costs both ends a
// system call and a wake-up. So it leaves soon only if it halves what the client waits for, which few parts can.
const (
	// earlySoon is how long half of a batch waits for the rest, at a node that has no queue.
	earlySoon = 4 * time.Millisecond
	// earlyAtLast is how long any acknowledgement does.
	earlyAtLast = 50 * time.Millisecond
)

var typeEarly = []string{api.EarlyType}

// earlyAcks decides when a batch's next part leaves. The lock of its [pendingResults] guards it.
type earlyAcks struct {
	due    *time.Timer // nil if the client takes no parts
	ready  []int       // the places of the next part
	halved bool
}

// note takes in a result, after which so many are missing.
func (e *earlyAcks) note(place int, r *api.Result, missing int) {
	if e.due == nil || missing == 0 {
		return
	}
	if r.Err == nil && api.FitsEarly(r.Ack) {
		e.ready = append(e.ready, place)
		if len(e.ready) == 1 {
			e.due.Reset(earlyAtLast)
		}
	}
	if !e.halved && len(e.ready) >= missing {
		e.halved = true
		soon := earlySoon
		if zztrace.On('e') {
			soon = time.Millisecond
		}
		e.due.Reset(min(soon+r.Waited/2, earlyAtLast))
	}
}

// answerEarly sends the next part.
func (g *Gateway) answerEarly(x *exchange, p *pendingResults) {
	if x.answered == nil {
		x.answered = make([]bool, len(p.results))
	}
	var field []byte
	p.mu.Lock()
	if p.missing > 0 {
		for _, place := range p.early.ready {
			field, x.answered[place] = api.AppendEarly(field, place, p.results[place].Ack), true
		}
	}
	p.early.ready, p.early.halved = p.early.ready[:0], false
	p.mu.Unlock()
	if field == nil {
		return
	}
	controller := http.NewResponseController(x.w)
	if x.status == 0 {
		g.announce(x, false)
		x.status, x.w.Header()["Content-Type"] = http.StatusOK, typeEarly
		_ = controller.SetWriteDeadline(x.answer.Add(writeTimeout))
		x.w.WriteHeader(x.status)
	}
	x.writeBody([][]byte{append(binary.AppendUvarint(nil, uint64(len(field))), field...)})
	_ = controller.Flush()
}

// finishEarly ends an answer that has begun with parts.
func (x *exchange) finishEarly(results []api.Result) {
	x.advise(x.shed > 0)
	var rest []api.Result
	for i, r := range results {
		if !x.answered[i] {
			rest = append(rest, r)
		}
	}
	body := frameOf(api.EndEarly(x.w.Header()), rest)
	x.memory.setBulk(sizeOf(body))
	x.writeBody(body)
}
