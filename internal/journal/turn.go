package journal

import (
	"bytes"
	"errors"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Turn is a turn as its host took it.
type Turn struct {
	// Record says which message it was. Append fills in token and node.
	Record *pb.Record
	// Output is what the handler did. It is ignored unless the outcome is APPLIED.
	// Append adds what is owed whatever the outcome: an answer, or a timer's repeat.
	Output app.Output

	// For a client's message.
	Fingerprint, Request uint64
	KeepID               bool
	// For mail.
	Number uint64
	Parked bool // this is the copy that was set aside

	// Append sets these, for the host to release after the commit.
	Position ident.Position
	Receipt  *pb.Receipt // for a client's message
	Mail     []*pb.Mail  // beside Output.Sends
}

// appended is a turn that waits for its entry.
type appended struct {
	rows []unsavedRow
	done func(error)
}

type unsavedRow struct {
	key   string
	write *pb.Write
}

// Append adds a turn to the actor's journal. It calls done, on another
// goroutine, once the turn is on a majority of disks, or with an error. If
// Append itself fails, the session is over and done is not called.
func (a *Actor) Append(t *Turn, done func(error)) error {
	s := a.s
	t.Position = a.position + 1
	t.Record.Token, t.Record.Node = uint64(s.token), s.Node
	if t.Record.Outcome != pb.Outcome_APPLIED {
		t.Output = app.Output{State: a.state}
	}
	d := draft{Actor: a, turn: &pb.Turn{
		Actor: a.address, Position: uint64(t.Position), Activation: a.activation, Follows: a.follows,
		Record: codec.Encode(t.Record),
	}}
	if state := t.Output.State; state.Version == a.state.Version && bytes.Equal(state.Data, a.state.Data) {
		d.turn.KeepsState = true
	} else {
		d.turn.StateVersion, d.turn.State = state.Version, state.Data
	}
	done, err := d.changeItems(&t.Output, done)
	if err := errors.Join(err, d.consume(t), d.setTimers(t), d.send(t)); err != nil {
		return ErrEnded
	}
	a.position, a.state, a.follows = t.Position, t.Output.State, a.activation
	d.submit(done)
	return nil
}

// submit puts a finished draft in the next entry.
func (d *draft) submit(done func(error)) {
	d.turn.Names = d.names.hashes
	s, size := d.s, d.turn.SizeVT()
	s.backlog.Add(int64(size))
	s.enqueue(func(b *batch) {
		for _, r := range d.rows {
			s.unsaved[r.key] = r.write
		}
		b.entry.Turns = append(b.entry.Turns, d.turn)
		b.appends = append(b.appends, appended{d.rows, done})
		b.bytes += size
	})
}

// draft is a turn being put into rows.
type draft struct {
	*Actor
	turn *pb.Turn
	rows []unsavedRow
}

// write adds a row that later turns never read.
func (d *draft) write(k kind, order, name, value []byte, del bool) *pb.Write {
	w := &pb.Write{Kind: uint32(k), Order: order, Name: name, Value: value, Delete: del}
	d.turn.Writes = append(d.turn.Writes, w)
	return w
}

// put adds a row that later turns must see at once; nil deletes it.
func (d *draft) put(k kind, name string, m codec.Message) {
	var value []byte
	if m != nil {
		value = codec.Encode(m)
		d.names.add(k, name)
	}
	w := d.write(k, nil, []byte(name), value, m == nil)
	d.rows = append(d.rows, unsavedRow{string(d.key(k, nil, w.Name)), w})
}

// consume records that the turn's message must never be applied again.
func (d *draft) consume(t *Turn) error {
	switch r := t.Record; {
	case r.Id != "":
		receipt := &pb.Receipt{
			Position: uint64(t.Position), Token: r.Token,
			Fingerprint: t.Fingerprint, Request: t.Request, Reply: t.Output.Reply,
		}
		if !t.KeepID {
			receipt.Era = d.s.eraAt(d.s.age())
		}
		if r.Outcome != pb.Outcome_APPLIED {
			receipt.Refused, receipt.Reply = true, []byte(r.Reason)
		}
		t.Receipt = receipt
		d.put(kindReceipt, r.Id, receipt)
		d.seen.add(r.Id)
		return nil
	case r.From != "":
		d.receive(r.From, t.Number, t.Parked)
		if r.Exchange != "" && r.Result == nil {
			t.answer()
			return nil
		}
	}
	return d.consumeUnheard(t)
}

// consumeUnheard finishes with a message whose sender hears nothing of its turn.
func (d *draft) consumeUnheard(t *Turn) error {
	r := t.Record
	if r.Outcome == pb.Outcome_REFUSED {
		d.noteRefusal(t)
	}
	name := r.Timer
	if r.Result != nil {
		name = app.SequelTimer(r.Exchange)
	} else if name == "" {
		return nil
	}
	fired, err := d.cancelTimer(name)
	if fired != nil {
		t.Output.Repeat(timerOf(name, fired), r.TimeMs)
	}
	return err
}
