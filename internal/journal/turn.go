package journal

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Turn is a turn as its host took it.
type Turn struct {
	// Record says which message it was. Prepare fills in token and node, and cuts the reason.
	Record *pb.Record
	// Output is what the handler did. It is ignored unless the outcome is APPLIED.
	// Prepare adds what is owed whatever the outcome: an answer, or a timer's repeat.
	Output app.Output
	// Cause is handed on to the turn's mail and timers, and gives its calls their keys. It may be nil.
	Cause app.Cause
	// Scope is handed on likewise. Where there is one, the keys may be made from it instead.
	Scope *pb.Scope
	// Root is handed on too, and is how a recovery knows the turn's mail again.
	Root []byte
	// Summed says that the turn stands for several beats.
	Summed bool

	// Fired, unless nil, is the row of the turn's timer or sequel as [Actor.Timer] has just given it. Otherwise Prepare reads that.
	Fired *pb.Timer

	// For a client's message.
	Fingerprint Digest
	Identity    Identity
	Request     uint64
	KeepID      bool
	Producer    api.Producer
	// For mail.
	Number    uint64
	MailCause app.Cause // as it came
	MailScope *pb.Scope // likewise
	Parked    bool      // this is the copy that was set aside
	News      bool      // as in [Piece]

	// Prepare sets these, for the host to release after the commit.
	Position ident.Position
	Receipt  *pb.Receipt // for a client's message
	Mail     []Sent
	Calls    []Listing // of the calls that it has made or cancelled
}

// Prepare puts the actor's next turn into rows. It fails with [ErrTooLarge], or
// because the session is over.
func (a *Actor) Prepare(t *Turn) (*Draft, error) {
	s := a.s
	t.Position = a.position + 1
	t.Record.Token, t.Record.Node = uint64(s.token), s.Node
	if t.Record.Outcome != pb.Outcome_APPLIED {
		t.Output, t.Record.Reason = app.Output{State: a.state}, limits.Cut(t.Record.Reason, limits.Reason)
	}
	d := a.draft(t.Position, a.activation)
	d.turn.Feed = s.feeds(a.owner)
	d.setState(t.Output.State)
	t.Output.State = d.state
	err := errors.Join(d.erase(t), d.changeItems(&t.Output), d.consume(t), d.setTimers(t), d.send(t), d.index(&t.Output))
	d.turn.Record = d.history(t) // to which consume adds
	return d.finish(err)
}

// consume records that the turn's message must never be applied again.
func (d *Draft) consume(t *Turn) error {
	switch r := t.Record; {
	case r.Id != "":
		receipt := &pb.Receipt{
			Position: uint64(t.Position), Token: r.Token,
			Fingerprint: t.Fingerprint[0], FingerprintRest: t.Fingerprint[1], Identity: t.Identity, Request: t.Request, Reply: t.Output.Reply,
		}
		if r.Outcome != pb.Outcome_APPLIED {
			receipt.Refused, receipt.Reply = true, []byte(r.Reason)
		}
		if t.Output.Erases { // its repeat would erase later turns
			t.KeepID, receipt.Erases = true, true
		}
		t.Receipt = receipt
		d.put(kindReceipt, r.Id, receipt).Expires = !t.KeepID
		if !t.KeepID {
			d.waive(r.Message)
		}
		return errors.Join(d.raiseEpoch(t.Producer), markEvent(d, t))
	case r.From != "":
		if err := d.receive(Piece{t.Number, t.MailCause, r, t.MailScope, t.News}, t.Position, t.Parked); err != nil {
			return err
		}
		if r.Exchange != "" && r.Result == nil {
			if t.answer(); r.Outcome == pb.Outcome_REFUSED {
				d.noteRefusal(t) // the asker may have stopped waiting
			}
			return nil
		}
	}
	return d.consumeUnheard(t)
}

// consumeUnheard finishes with a message whose sender hears nothing of its turn.
func (d *Draft) consumeUnheard(t *Turn) error {
	r := t.Record
	if r.Outcome == pb.Outcome_REFUSED {
		d.noteRefusal(t)
	}
	name := t.timerName()
	if name == "" {
		return nil
	}
	var err error
	if t.Fired == nil {
		t.Fired, err = d.actor.Timer(name)
	}
	if t.Fired == nil {
		return err
	}
	upToMs := r.TimeMs
	if r.Outcome == pb.Outcome_SKIPPED { // one beat, and not those that have come due behind it
		upToMs = t.Fired.DueMs
	}
	t.Output.Repeat(timerOf(name, t.Fired), upToMs)
	return d.deleteTimer(name, t.Fired)
}

// timerName is that of the timer or the sequel whose turn it is, if any.
func (t *Turn) timerName() string {
	if t.Record.Result != nil {
		return app.SequelTimer(t.Record.Exchange)
	}
	return t.Record.Timer
}
