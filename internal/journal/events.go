package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A refusal uses up its id, so a refused event comes back under others: as a redo, or as a send that says which id it
// retries. After a restore it may also come under its first id again. It is applied once, because:
//
//   - Whatever comes back names the first id, and looks at the receipts of all ids that follow from that one.
//   - The turn that applies it leaves a stand-in, a receipt without a turn of its own, under the next of those ids.
//     It leaves one under the first id too, if a restore has freed that.
//
// So a plain send needs no look beyond its own id. All these rows are the actor's, and a restore takes them back together.

// Event is what an actor's receipts say of an event.
type Event struct {
	// First is the receipt of its first id, if that has one.
	First *pb.Receipt
	// Applied is nil unless a turn has applied it.
	Applied *pb.Receipt

	appliedID string   // of that turn
	free      []string // the ids under which a plain send could still apply it
}

// EventOf reads the receipts of an event's first id, of its [api.RetryID], of that one's and so on, and of their redos.
// Before cluster version 14 those turns left no other trace of their event.
func EventOf(a *Actor, firstID string) (e Event, _ error) {
	for id := firstID; ; id = api.RetryID(id) {
		receipt, err := a.Receipt(id)
		if err != nil {
			return e, err
		}
		redo, err := a.Receipt(redoID(id))
		if err != nil {
			return e, err
		}
		e.note(id, receipt)
		e.note(redoID(id), redo)
		if id == firstID {
			e.First = receipt
		}
		if receipt == nil {
			e.free = append(e.free, id)
		}
		if receipt == nil && id != firstID {
			return e, nil
		}
	}
}

func (e *Event) note(id string, r *pb.Receipt) {
	if e.Applied != nil || r == nil || r.Refused {
		return
	}
	e.Applied, e.appliedID = r, id
	if r.StandsFor != "" {
		e.appliedID = r.StandsFor
	}
}

// StandIn is the receipt for a message that repeats the event, which must have been applied.
func (e *Event) StandIn(message Digest, request uint64) *pb.Receipt {
	return &pb.Receipt{
		Position: e.Applied.Position, Token: e.Applied.Token, StandsFor: e.appliedID,
		Fingerprint: message[0], FingerprintRest: message[1], Request: request,
	}
}

// Repeat uses up the id of a retry whose event has been applied, and the event's free ids.
func (e *Event) Repeat(id string, standIn *pb.Receipt) Aside {
	return func(d *Draft) error {
		d.put(kindReceipt, id, standIn)
		e.useUp(d, id, standIn)
		return nil
	}
}

func (e *Event) useUp(d *Draft, except string, standIn *pb.Receipt) {
	for _, id := range e.free {
		if id != except {
			d.put(kindReceipt, id, standIn)
		}
	}
}

// markEvent leaves the stand-ins of a turn that has applied a refused event.
func markEvent(d *Draft, t *Turn) error {
	if t.Record.Retries == "" || t.Record.Outcome != pb.Outcome_APPLIED {
		return nil
	}
	e, err := EventOf(d.actor, t.Record.Retries)
	if err != nil {
		return err
	}
	e.Applied, e.appliedID = t.Receipt, t.Record.Id
	e.useUp(d, t.Record.Id, e.StandIn(t.Fingerprint, 0))
	return nil
}

// addReply gives a stand-in the reply of its turn. That is stored only once, where erasures and the retention find it.
func addReply(a *Actor, standIn *pb.Receipt) error {
	own, err := a.findReceipt(standIn.StandsFor)
	if own == nil || own.Position != standIn.Position { // its id has expired
		standIn.Erased = true
	} else {
		standIn.Reply, standIn.Erased, standIn.Erases = own.Reply, own.Erased, own.Erases
	}
	return err
}
