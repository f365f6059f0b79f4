package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

const (
	maxExamples = 20
	// recentEvents is how far back duplicates reach.
	recentEvents = 1 << 14
	// One in so many of the events from before the run is kept for duplicates too.
	pastSpacing = 64
)

// shipmentState and accountState are the fields of Parcelwise's states that are checked.
type shipmentState struct {
	Events         int64  `json:"events"`
	Status         string `json:"status"`
	Fees           int64  `json:"fees"`
	FeesCents      int64  `json:"fees_cents"`
	PaidCents      int64  `json:"paid_cents"`
	DeadlinesFired int64  `json:"deadlines_fired"`
	Manifest       digest `json:"manifest,omitempty"`
}

type accountState struct {
	Charges      int64 `json:"charges"`
	ChargedCents int64 `json:"charged_cents"`
}

// shipment is what the run knows of one active shipment. There are millions, so
// it is small and has no pointers.
type shipment struct {
	sent, acked     int32
	seen            int32 // the most events that any answer has shown
	fees, deadlines int32
	statusAt        int32 // the number of the latest carrier event
	status          uint8
	feesCents, paid int64
	manifest        digest
	// numbers is zero when the replies so far are 1 to acked, in any order.
	numbers uint64
}

func (s *shipment) want() shipmentState {
	want := shipmentState{Events: int64(s.acked), Fees: int64(s.fees), FeesCents: s.feesCents, PaidCents: s.paid, DeadlinesFired: int64(s.deadlines), Manifest: s.manifest}
	if s.statusAt > 0 {
		want.Status = statusCodes[s.status]
	}
	return want
}

// answered is an event with its first answer.
type answered struct {
	*event
	ack client.Ack
}

// levy is an acknowledged fee: which of its shipment's events it became, and when it was due to be sent.
type levy struct {
	event int32
	due   time.Time
}

// ledger checks each answer against all that was sent and answered before, and
// adds up what the final states must be.
type ledger struct {
	ordered bool // events are applied in the order of sending

	shipments []shipment
	locks     stripes                 // for those
	recent    []atomic.Pointer[event] // a ring
	total     atomic.Int64            // events that have gone into it

	mu       sync.Mutex // for the rest
	accounts []accountState
	cold     []coldReply
	levies   map[int][]levy // by shipment, if the run times every fee
	past     []answered     // a sample
	wrong    int64
	examples []string
}

func newLedger(shipments int, ordered bool) *ledger {
	return &ledger{
		ordered:   ordered,
		shipments: make([]shipment, shipments),
		accounts:  make([]accountState, (shipments+shipmentsPerAccount-1)/shipmentsPerAccount),
		levies:    map[int][]levy{},
		recent:    make([]atomic.Pointer[event], recentEvents),
	}
}

// accountOf spreads the busiest shipments over different accounts.
func (l *ledger) accountOf(shipment int) int { return shipment % len(l.accounts) }

// sending numbers an event. It returns the fewest events that its reply may count.
func (l *ledger) sending(e *event) (least int32) {
	if e.shipment == cold {
		return 2 // this one and the preloaded one
	}
	defer l.locks.lock(e.shipment).Unlock()
	s := &l.shipments[e.shipment]
	s.sent++
	e.number = s.sent
	return s.seen + 1
}

// unsent takes back a call of sending. In an ordered ledger that must be the latest.
func (l *ledger) unsent(e *event) {
	if e.shipment != cold {
		defer l.locks.lock(e.shipment).Unlock()
		l.shipments[e.shipment].sent--
	}
}

// acknowledged checks and books the answer to a new event.
func (l *ledger) acknowledged(e *event, least int32, ack client.Ack) {
	n := eventsInReply(ack.Reply)
	if e.shipment == cold {
		if n < least {
			l.fail("stored shipment %s replied %s, as if it had not been preloaded", e.Key, ack.Reply)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.cold = append(l.cold, coldReply{e.stored, n})
		return
	}
	defer l.locks.lock(e.shipment).Unlock()
	s := &l.shipments[e.shipment]
	most := s.sent
	if l.ordered {
		least, most = e.number, e.number
	}
	if n < least || n > most || int64(ack.Position) < int64(n) {
		l.fail("event %s to shipment %s got the reply %s at position %d; it had to count from %d to %d events", e.ID, e.Key, ack.Reply, ack.Position, least, most)
	}
	s.acked++
	s.seen = max(s.seen, n)
	s.numbers += scramble(n) - scramble(s.acked)
	switch e.Name {
	case carrierEvent:
		if n > s.statusAt {
			s.statusAt, s.status = n, e.status
		}
	case customsFee:
		l.mu.Lock()
		if !e.due.IsZero() {
			l.levies[e.shipment] = append(l.levies[e.shipment], levy{n, e.due})
		}
		s.fees++
		s.feesCents += e.cents
		account := &l.accounts[l.accountOf(e.shipment)]
		account.Charges++
		account.ChargedCents += e.cents
		l.mu.Unlock()
	case payment:
		s.paid += e.cents
	case setDeadline:
		s.deadlines++
	case setManifest:
		s.manifest = e.manifest
		return // too large to keep
	}
	if e.past && e.number%pastSpacing == 1 {
		l.mu.Lock()
		l.past = append(l.past, answered{e, ack})
		l.mu.Unlock()
	}
	e.ack = ack
	l.recent[(l.total.Add(1)-1)%recentEvents].Store(e)
}

// scramble makes it unlikely that two different sets of numbers have one sum.
func scramble(n int32) uint64 {
	x := uint64(n) * 0x9e3779b97f4a7c15
	return (x ^ x>>29) * x
}

// eventsInReply returns N from {"events": N}, or 0.
func eventsInReply(reply []byte) int32 {
	if digits, ok := bytes.CutPrefix(reply, []byte(`{"events":`)); ok {
		if n, err := strconv.ParseInt(string(bytes.TrimSuffix(digits, []byte("}"))), 10, 32); err == nil {
			return int32(n)
		}
	}
	var receipt struct{ Events int32 }
	_ = json.Unmarshal(reply, &receipt) // whatever else it is, 0 is a wrong count
	return receipt.Events
}

// recall returns a recent event, or one from before the run, to send again, if there is one yet.
func (l *ledger) recall(random *rand.Rand) (answered, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	total := l.total.Load()
	if total == 0 {
		return answered{}, false
	}
	if len(l.past) > 0 && random.IntN(2) == 0 {
		return l.past[random.IntN(len(l.past))], true
	}
	e := l.recent[random.Int64N(min(total, recentEvents))].Load()
	if e == nil { // it is just being booked
		return answered{}, false
	}
	return answered{e, e.ack}, true
}

// repeated checks the answer to a duplicate.
func (l *ledger) repeated(first answered, again client.Ack) {
	if !again.Duplicate || again.Position != first.ack.Position || again.Token != first.ack.Token || !bytes.Equal(again.Reply, first.ack.Reply) {
		l.fail("the duplicate of %s to shipment %s got %s; the first answer was %s", first.ID, first.Key, asJSON(again), asJSON(first.ack))
	}
}

// reading returns the fewest events that a read which starts now may show.
func (l *ledger) reading(shipment int) (least int32) {
	defer l.locks.lock(shipment).Unlock()
	return l.shipments[shipment].seen
}

// read checks a state that was read during the load.
func (l *ledger) read(shipment int, key string, least int32, got shipmentState) {
	defer l.locks.lock(shipment).Unlock()
	s := &l.shipments[shipment]
	if got.Events < int64(least) || got.Events > int64(s.sent) {
		l.fail("a read of shipment %s showed %d events; it had to show from %d to %d", key, got.Events, least, s.sent)
		return
	}
	if got.Manifest != s.manifest {
		l.fail("a read of shipment %s showed another manifest than it was given", key)
	}
	s.seen = max(s.seen, int32(got.Events))
}

// settle checks the final state of a shipment of which a flood gave up some events,
// and has its account expect the fees among those that were applied.
func (l *ledger) settle(shipment int, key string, got shipmentState) {
	defer l.locks.lock(shipment).Unlock()
	s := &l.shipments[shipment]
	if got.Events < int64(max(s.acked, s.seen)) || got.Events > int64(s.sent) || got.Fees < int64(s.fees) || got.FeesCents < s.feesCents || got.PaidCents < s.paid || got.Manifest != s.manifest {
		l.fail("shipment %s ended as %s; it was sent %d events, and had acknowledged %s", key, asJSON(got), s.sent, asJSON(s.want()))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	account := &l.accounts[l.accountOf(shipment)]
	account.Charges += got.Fees - int64(s.fees)
	account.ChargedCents += got.FeesCents - s.feesCents
}

// fail records something wrong.
func (l *ledger) fail(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wrong++; len(l.examples) < maxExamples {
		l.examples = append(l.examples, fmt.Sprintf(format, args...))
	}
}

func asJSON(v any) []byte {
	b, _ := json.Marshal(v)
	return b
}
