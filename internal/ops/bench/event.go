package bench

import (
	"encoding/binary"
	"math"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

// Parcelwise's names.
const (
	shipmentType = "shipment"
	accountType  = "account"

	carrierEvent = "carrier_event"
	customsFee   = "customs_fee"
	payment      = "payment"
	setDeadline  = "set_deadline"
	setManifest  = "set_manifest"
)

const (
	shipmentsPerAccount = 100
	// A deadline is set for one to two times this ahead.
	deadlineLead = time.Second
	// cold stands for the index of a shipment from the stored population.
	cold = -1
	// serialsAtOnce is how many a source takes for its next events.
	serialsAtOnce = 32
)

var statusCodes = []string{"picked_up", "departed", "arrived", "in_customs", "released", "out_for_delivery", "delivered"}

// event is one message, with what the ledger needs to know of it.
type event struct {
	client.Message
	shipment int   // among the part's, or cold
	number   int32 // which of that shipment's events it is, in sending order
	stored   int32 // which of the stored shipments, if cold
	status   uint8 // index into statusCodes, for a carrier event
	cents    int64
	manifest digest
	past     bool       // it came before the run
	due      time.Time  // if the run times every fee
	ack      client.Ack // once it has one
}

func (r *run) shipmentKey(i int) string { return r.prefix + strconv.Itoa(i) }
func (r *run) accountKey(i int) string  { return r.prefix + strconv.Itoa(i) }
func storedKey(i int) string            { return "stored-" + strconv.Itoa(i) }

// ownStored is how many of the stored shipments are this part's. They are dealt to the parts in turn.
func (r *run) ownStored() int { return (r.Stored - r.Part + r.Parts) / r.Parts }

// nextEvent draws an event of the mix.
func (r *source) nextEvent() *event {
	if r.ColdPercent > 0 && r.random.Float64()*100 < r.ColdPercent {
		stored := r.random.IntN(r.ownStored())*r.Parts + r.Part - 1
		e := r.newEvent(cold, storedKey(stored), carrierEvent)
		e.stored, e.Ordering = int32(stored), client.AnyOrder
		return e
	}
	name := setDeadline
	switch m, n := r.Mix, r.random.IntN(r.Mix.events()); {
	case n < m.Carrier:
		name = carrierEvent
	case n < m.Carrier+m.Fee:
		name = customsFee
	case n < m.Carrier+m.Fee+m.Payment:
		name = payment
	}
	i := r.picker.pick(r.random)
	return r.newEvent(i, r.shipmentKey(i), name)
}

func (r *source) newEvent(shipment int, key, name string) *event {
	if r.serial%serialsAtOnce == 0 {
		r.serial = r.serials.Add(serialsAtOnce) - serialsAtOnce
	}
	r.serial++
	e := &event{shipment: shipment, Message: client.Message{
		Type: shipmentType, Key: key, Name: name,
		ID: r.id(),
	}}
	note := r.noteBytes()
	b := make([]byte, 0, 64+len(r.prefix)+note)
	switch name {
	case carrierEvent:
		e.status = uint8(r.random.IntN(len(statusCodes)))
		b = append(append(append(b, `{"code":"`...), statusCodes[e.status]...), '"')
	case customsFee:
		e.cents = 1 + r.random.Int64N(100_000)
		b = append(append(b, `{"account":"`...), r.accountKey(r.ledger.accountOf(shipment))...)
		b = strconv.AppendInt(append(b, `","cents":`...), e.cents, 10)
	case payment:
		e.cents = 1 + r.random.Int64N(100_000)
		b = strconv.AppendInt(append(b, `{"cents":`...), e.cents, 10)
	case setDeadline:
		due := time.Now().Add(deadlineLead + time.Duration(r.random.Int64N(int64(deadlineLead))))
		b = strconv.AppendInt(append(b, `{"name":"d`...), r.serial, 36)
		b = strconv.AppendInt(append(b, `","due_ms":`...), due.UnixMilli(), 10)
	case setManifest:
		const before = `{"lines":`
		b = r.appendManifest(append(b, before...))
		e.manifest, note = digestOf(b[len(before):]), 0
	}
	if note > 0 {
		b = append(r.appendNote(append(b, `,"note":"`...), note), '"')
	}
	e.Body = append(b, '}')
	return e
}

// id is that of the latest event.
func (r *source) id() string {
	id := make([]byte, 0, 128)
	if r.RandomIDs {
		id = append(strconv.AppendUint(id, r.random.Uint64(), 16), '-')
	}
	return string(strconv.AppendInt(append(id, r.prefix...), r.serial, 36))
}

// noteBytes draws the size of a note.
func (r *source) noteBytes() int {
	if r.MaxNoteBytes == 0 {
		return r.NoteBytes
	}
	return int(float64(r.NoteBytes) * math.Pow(float64(r.MaxNoteBytes)/float64(r.NoteBytes), r.random.Float64()))
}

// meanNoteBytes is the mean of what noteBytes draws.
func (w Workload) meanNoteBytes() int {
	if w.MaxNoteBytes <= w.NoteBytes {
		return w.NoteBytes
	}
	return int(float64(w.MaxNoteBytes-w.NoteBytes) / math.Log(float64(w.MaxNoteBytes)/float64(w.NoteBytes)))
}

// appendNote appends random letters. Notes that were all alike would compress to
// nothing, and flatter the disk.
func (r *source) appendNote(b []byte, n int) []byte {
	const nibbles, letters = 0x0f0f0f0f0f0f0f0f, 'a' * 0x0101010101010101
	end := len(b) + n
	for len(b) < end {
		b = binary.LittleEndian.AppendUint64(b, r.random.Uint64()&nibbles+letters)
	}
	return b[:end]
}
