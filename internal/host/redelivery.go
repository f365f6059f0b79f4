package host

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A redelivery is a client's message whose id has a receipt. It is never applied, so all that is
// decided here is its answer: the first one if it is that message again, and id_reused if it is another.
//
// Its bytes need not be the first one's, since a sender may order keys as it likes, and a later release writes
// other fields. So messages are compared by the digests of their decoded values. The receipt has the first one's,
// made under the schema of that day. A digest cannot be converted, so after a rename, or if the message has methods
// that may have changed, only the first body can show it to be another. The history does not keep that for ever. What cannot be decided is said to be so: id_unverified.
type redelivery struct {
	w       *worker
	a       *activation
	j       *job
	receipt *pb.Receipt
	handler *app.Handler // nil if this program lacks the message
}

// likeness is how a redelivery compares with the message that got the receipt.
type likeness uint8

const (
	undecided likeness = iota
	sameMessage
	otherMessage
)

// sameIf takes whether a message has the first one's digest.
func sameIf(equal bool, again app.Identity) likeness {
	if equal {
		return sameMessage
	} else if again.Varies {
		return undecided
	}
	return otherMessage
}

// answer gives the job its answer, unless it returns an error.
func (r redelivery) answer() error {
	a, j := r.a, r.j
	like, err := r.compare()
	if err == nil && like != otherMessage {
		err = a.reserve(j, len(r.receipt.Reply))
	}
	if err == nil {
		err = a.leaveLink(j)
	}
	if err != nil {
		return err
	}
	if like == otherMessage {
		a.answerWhenConfirmed(j, api.Errorf(api.CodeIDReused, "id %q has had its turn, with another message or body; give each event an id of its own", j.id))
		return nil
	}
	r.repay(len(r.receipt.Reply))
	if like == undecided {
		a.answerWhenConfirmed(j, r.unverified())
		return nil
	}
	overtakes, err := r.overtakes()
	if err != nil {
		return err
	}
	a.shard.metrics.duplicates.Inc()
	ack, err := journal.Answer(r.receipt)
	if ack.Duplicate = r.receipt.Request != j.send.Request; ack.Duplicate {
		ack.TakenIn = j.send.Attempt.Earlier(r.receipt.Request)
	}
	// That the message has had its turn stays true, whatever comes later. But a successor may have erased its reply.
	switch confirm := len(r.receipt.Reply) > 0; {
	case confirm && overtakes:
		a.shard.whenConfirmed(func(stillHost bool) {
			if !stillHost {
				ack, err = api.Ack{}, ErrNotHost
			}
			a.shard.answer(j, ack, err)
		})
	case confirm:
		a.ackWhenConfirmed(j, ack, err)
	case overtakes:
		a.shard.answer(j, ack, err)
	default:
		a.answerWhenSaved(j, ack, err)
	}
	return nil
}

// overtakes reports whether the actor has unsaved turns, and the first answer rests on none of them. A busy actor always
// has some. If repeats waited for those, a caller whose time-out is shorter than a commit would never hear its answer.
func (r redelivery) overtakes() (bool, error) {
	a := r.a
	a.mu.Lock()
	pending := a.unsaved.last != nil
	a.mu.Unlock()
	if !pending || r.receipt.Erased { // the erasure may be one of them
		return false, nil
	}
	return a.journal.HasSaved(r.j.id, r.receipt)
}

func (r redelivery) compare() (likeness, error) {
	j, first := r.j, journal.Identity(r.receipt.Identity)
	if j.send.Retries != "" && r.receipt.StandsFor != "" { // another retry of its event has been applied, perhaps with a mended body
		return sameMessage, nil
	} else if same, err := r.a.journal.Repeats(j.message, j.body, r.receipt); same || err != nil {
		return sameMessage, err
	} else if first.OtherName(j.message) || j.message == api.EraseMessage { // which has only one body
		return otherMessage, nil
	} else if r.handler == nil {
		return undecided, nil
	}

	schema, hasDigest := first.Schema()
	again, err := r.identify(j.body, schema)
	if err != nil {
		return undecided, err
	}
	sameDigest := first.SameValue(journal.IdentityOf(j.message, again))
	sameSchema := hasDigest && again.Schema == schema && again.Known()
	sameProgram := ident.Token(r.receipt.Token) == r.a.shard.session.Token()
	if sameSchema && (sameDigest || !again.Interpreted) {
		return sameIf(sameDigest, again), nil
	}

	if like, err := r.compareBodies(again, sameSchema); like != undecided || err != nil {
		return like, err
	} else if sameDigest || first.SameValue(journal.IdentityOf(j.message, app.Identity{Schema: again.Schema, Digest: again.Loose})) {
		return sameMessage, nil
	} else if sameSchema && sameProgram || hasDigest && again.Known() && !again.Interpreted && r.a.shard.SameDigests(r.a.typ.Name, j.message, schema) {
		return sameIf(false, again), nil
	}
	return undecided, nil
}

// compareBodies reads the first body as this program would, with its conversions. It takes whether the receipt has another digest under the same schema.
func (r redelivery) compareBodies(again app.Identity, differs bool) (_ likeness, err error) {
	a, j := r.a, r.j
	var turn *pb.Record
	if s := a.unsavedSend(j.id); s != nil { // before the history, which it may reach meanwhile
		turn = &pb.Record{Message: s.Message, Body: s.Body}
	} else if turn, err = a.journal.TurnOf(r.receipt); turn == nil {
		return undecided, err
	}
	defer r.repay(len(turn.Body)) // by when it has let go of the body
	if turn.Message != j.message {
		return otherMessage, nil
	} else if !again.Known() || len(turn.Body) > 4*len(j.body)+4<<10 { // the request was admitted by its own size, which must bound the work
		return undecided, nil
	}
	first, err := r.identify(turn.Body, 0)
	if first.Misfit && differs { // so this is not that body in another spelling, and no word's text is in the digests
		return sameIf(false, again), nil
	} else if err != nil || !first.Known() {
		return undecided, err
	}
	return sameIf(first.Digest == again.Digest || first.Loose == again.Loose, again), nil
}

// repay has the caller wait for work on stored data of that size. Thousands of tiny
// repeats may have been admitted long ago, and be let loose at once by their predecessor.
func (r redelivery) repay(size int) {
	if sh := r.a.shard; size > covered {
		sh.Queue.Repay(sh.session.Context(), admission.Flow{Class: admission.Client, Caller: r.j.send.Caller}, admission.CostOf(size))
	}
}

// identify decodes a body, under the schema with that id if the program still has it and the body fits.
// That runs the application's unmarshalers, so it is guarded as a turn is. If they fail, there is no digest.
func (r redelivery) identify(body []byte, schema uint32) (app.Identity, error) {
	a, j, w := r.a, r.j, r.w
	size := len(j.body) + len(body)
	if len(body) > covered/copies && r.handler.Decoded != nil {
		size += r.handler.Decoded(body)
	}
	if err := a.reserve(j, size); err != nil {
		return app.Identity{}, err
	}
	hangs, resting := a.shard.hung.lookAtBody(a.actor, j)
	if resting {
		return app.Identity{}, nil
	}
	w.call = j.call(invoke.Code{Role: invoke.Handler, Name: a.typ.Name, Part: j.message}, app.Input{Actor: a.actor, Body: body})
	w.call.BodyOnly, w.call.Schema, w.call.Hung = true, schema, hangs
	out, err := w.run(a.shard, r)
	switch {
	case err == errOverran:
		return app.Identity{}, err
	case a.shard.session.Context().Err() != nil:
		return app.Identity{}, journal.ErrEnded
	case invoke.Is(err, invoke.Held):
		return app.Identity{}, api.Errorf(api.CodeUnavailable, "id %q has had its turn, but this body cannot be compared with that one yet: %v; retry with the same id", j.id, err)
	}
	return out.Output.Identity, nil
}

func (r redelivery) hangs(delta int, inBody bool) { r.j.hangs(delta, inBody) }

// takeOver is not the job's own, which would say that the message is not applied.
func (r redelivery) takeOver(error) {
	if err := r.a.leaveLink(r.j); err != nil {
		r.a.turnAway(r.j, err)
	} else {
		r.a.answerWhenConfirmed(r.j, r.unverified())
	}
	r.a.shard.workers.work(r.a.lane)
}

// unverified is the answer if nothing can be decided. A read that fails has ended the session, and then no answer is confirmed.
func (r redelivery) unverified() error {
	a, j := r.a, r.j
	if unsaved := a.unsavedSend(j.id); unsaved != nil { // before the history, which it may reach meanwhile
		return errUnverified(j.id, r.receipt, unsaved.Message == j.message)
	}
	turn, _ := journal.RecordOf(a.shard.session, a.actor, r.receipt)
	r.repay(len(turn.GetBody()))
	return errUnverified(j.id, r.receipt, turn.GetMessage() == j.message)
}

// errUnverified takes whether the receipt's turn shows that it was of the same message. The receipt has only a short sum of the name.
func errUnverified(id string, r *pb.Receipt, sameName bool) error {
	err := api.Errorf(api.CodeIDUnverified, "id %q has had its turn, with a body that was written differently and can no longer be compared with this one; "+
		"if this is that event again, take the first answer, and do not send it under a new id", id)
	err.Position = ident.Position(r.Position)
	err.First = &api.FirstAnswer{Position: err.Position, Token: ident.Token(r.Token), Refused: r.Refused, Erased: r.Erased, SameName: sameName}
	if r.Refused {
		err.First.Reason = string(r.Reply)
	} else {
		err.First.Reply = []byte(cmp.Or(string(r.Reply), "null"))
	}
	return err
}
