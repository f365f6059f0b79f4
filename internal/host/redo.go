package host

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func showBuild(build uint32) string {
	if build == 0 {
		return ""
	}
	return hex.EncodeToString(binary.BigEndian.AppendUint32(make([]byte, 0, 4), build))
}

// SearchTurns returns a page of the turns that a search chooses. It ends no later than the shard that it begins in.
func SearchTurns(ctx context.Context, h *Host, q api.TurnSearch, from journal.Cursor) (
	turns []api.FoundTurn, next journal.Cursor, err error,
) {
	chooses := func(p journal.Past) bool {
		brief := api.Turn{Build: showBuild(p.Build), Message: p.Message, Outcome: shownOutcomes[p.Outcome], TimeMs: p.TimeMs}
		return q.Redos && p.RedoOf != 0 || q.Takes(&brief)
	}
	turns, err = readFrom(ctx, h, from.Slice(), func(s *journal.Session) (turns []api.FoundTurn, size int, err error) {
		var page []journal.Found
		page, next, err = s.SearchTurns(ctx, q.Type, from, chooses)
		for _, f := range page {
			shown := api.FoundTurn{Type: f.Actor.Type, Key: f.Actor.Key, Turn: showTurn(f.Position, f.Record)}
			if shown.Unlinked = journal.Unlinked(f.Record); f.Outcome == pb.Outcome_REFUSED {
				shown.NoRedo = journal.WhyNoRedo(f.Record)
			}
			turns, size = append(turns, shown), size+f.SizeVT()
		}
		return turns, size, err
	})
	return turns, next, err
}

// redo is an operator's order to apply the message of a refused turn.
//
// A redo that is refused again, or fails, leaves no turn. So it can be tried after the next deploy, and there is never a
// second refusal of the message, which could be redone too.
type redo struct {
	api.Redo

	// Of the refused turn.
	stored    bool   // the message is mail, and not a client's JSON
	firstID   string // of a client's event
	sentBy    string
	refusedMs int64      // or of the earlier refusal, if it came of a redo
	cameOf    *pb.Redone // that redo
}

// Redo has a refused turn's message applied, unless it has been applied since, in whatever way. It calls done once.
func Redo(h *Host, actor ident.Actor, which api.Redo, done func(api.Ack, error)) {
	sh := h.shardOf(actor.Slice())
	if sh == nil {
		done(api.Ack{}, ErrNotHost)
		return
	}
	sh.accept(actor, admission.Promised, &job{kind: orderJob, order: &order{redo: &redo{Redo: which}}, done: done})
}

// screen gives the job its message. The history is read between the actor's turns, so no erasure can come in between.
func (r *redo) screen(a *activation, j *job) (owed bool, err error) {
	turn, err := journal.PastTurn(a.journal, r.Position)
	if err != nil {
		return false, err
	} else if turn == nil || ident.Token(turn.Token) != r.Token {
		return false, api.Errorf(api.CodeNotFound, "the history of %s has no such turn; it may have expired", a.actor)
	} else if why := journal.WhyNoRedo(turn); why != "" {
		return false, api.Errorf(api.CodeConflict, "that turn cannot be redone: %s", why)
	}
	r.stored, r.firstID, r.sentBy = turn.Id == "", cmp.Or(turn.Retries, turn.Id), turn.SentBy
	r.refusedMs, r.cameOf = cmp.Or(turn.Redone.GetRefusedMs(), turn.TimeMs), turn.Redone
	j.id, j.message, j.body = journal.RedoID(turn), turn.Message, turn.Body
	if r.stored {
		j.body = turn.StoredBody
	}
	receipt, err := a.journal.Receipt(j.id)
	if err != nil {
		return false, err
	} else if receipt != nil {
		return false, r.repeat(a, j, receipt)
	}
	if r.stored {
		// Its calls are counted apart from those of the mail's scope, whose counts a recovery may have taken back since.
		takeCause(a, j, j.id, nil)
		if len(turn.Root) > 0 {
			j.scope.Root = turn.Root
		}
		return true, nil
	}
	event, err := journal.EventOf(a.journal, r.firstID)
	if err != nil {
		return false, err
	} else if event.Applied != nil {
		answerRedone(a, j, event.Applied)
		return false, nil
	}
	takeCause(a, j, r.firstID, event.First)
	err = r.checkState(a, turn)
	return err == nil, err
}

func (r *redo) repeat(a *activation, j *job, receipt *pb.Receipt) error {
	same, err := a.journal.Repeats(j.message, j.body, receipt)
	if err != nil {
		return err
	} else if !same || receipt.Refused {
		return api.Errorf(api.CodeIDReused, "the id of its redo, %q, has had another turn, at %d", j.id, receipt.Position)
	}
	answerRedone(a, j, receipt)
	return nil
}

func answerRedone(a *activation, j *job, by *pb.Receipt) {
	a.answerWhenSaved(j, api.Ack{Position: ident.Position(by.Position), Token: ident.Token(by.Token), Duplicate: true}, nil)
}

// checkState keeps the refused send's [api.HeaderIfState]. A turn from before cluster version 14 does not say
// whether it had that. If the actor has ended since, it is then for an operator to say.
func (r *redo) checkState(a *activation, refused *pb.Record) error {
	switch {
	case a.journal.State().Version != 0:
		return nil
	case refused.GetIfState():
		return api.Errorf(api.CodeRefused, "the actor has ended, and the message was only for one that has state")
	case refused.IfState != nil || r.Anyway:
		return nil
	}
	later, err := r.laterTurn(a, func(turn *pb.Record) bool { return turn.Outcome == pb.Outcome_APPLIED })
	if later == 0 || err != nil {
		return err
	}
	return errNeedsWord("the actor has ended since, and the message may have been only for one that has state")
}

// laterTurn returns the last position after the refused one whose turn counts, or is not in the history yet. It is 0 if there is none.
func (r *redo) laterTurn(a *activation, counts func(*pb.Record) bool) (ident.Position, error) {
	for position := a.journal.Position(); position > r.Position; position-- {
		turn, err := journal.PastTurn(a.journal, position)
		if turn == nil || counts(turn) {
			return position, err
		}
	}
	return 0, nil
}

func errNeedsWord(why string) error {
	return api.Errorf(api.CodeConflict, "%s; list it in --anyway or in --except", why)
}

// complete makes a turn a redo. It takes the error of the handler's run, and fails if that is a refusal,
// or if the turn would destroy what has come after its message.
func (r *redo) complete(j *job, t *journal.Turn, err error) error {
	t.Record.RedoOf, t.Record.SentBy = uint64(r.Position), r.sentBy
	t.Fingerprint, t.KeepID = j.fingerprint(), true
	if journal.MarksEvents(j.to.journal) {
		t.Record.Retries = r.firstID
	}
	if refusal, ok := errors.AsType[*app.Refusal](err); ok {
		return api.Errorf(api.CodeRefused, "%s", refusal.Reason)
	} else if err != nil || r.Anyway {
		return nil
	}
	ends := t.Output.Ends || t.Output.Erases
	if !ends && len(t.Output.Sends)+len(t.Output.Timers) == 0 {
		return nil
	}
	overtaken, err := r.overtaken(j.to, t.Record.TimeMs)
	if journal.MarksEvents(j.to.journal) {
		r.markLate(t, overtaken)
	}
	if !overtaken || !ends || err != nil {
		return err
	} else if t.Output.Erases {
		return errNeedsWord("it would erase the actor, with the turns that have come after it")
	}
	return errNeedsWord("it would end the actor, and drop what later turns have made of its state")
}

// redo is nil unless the job is one.
func (j *job) redo() *redo {
	if j.order == nil {
		return nil
	}
	return j.order.redo
}

func (j *job) hasStoredBody() bool { return j.kind != sendJob && (j.redo() == nil || j.redo().stored) }
