package host

import (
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
			if f.Outcome == pb.Outcome_REFUSED {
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
	position ident.Position
	token    ident.Token
	stored   bool // the message is mail, and not a client's JSON
}

// Redo has a refused turn's message applied, unless a redo has applied it already. It calls done once.
func Redo(h *Host, actor ident.Actor, position ident.Position, token ident.Token, done func(api.Ack, error)) {
	sh := h.shardOf(actor.Slice())
	if sh == nil {
		done(api.Ack{}, ErrNotHost)
		return
	}
	sh.accept(actor, admission.Promised, &job{kind: orderJob, order: &order{redo: &redo{position: position, token: token}}, done: done})
}

// screen gives the job its message. The history is read between the actor's turns, so no erasure can come in between.
func (r *redo) screen(a *activation, j *job) (owed bool, err error) {
	turn, err := journal.PastTurn(a.journal, r.position)
	if err != nil {
		return false, err
	} else if turn == nil || ident.Token(turn.Token) != r.token {
		return false, api.Errorf(api.CodeNotFound, "the history of %s has no such turn; it may have expired", a.actor)
	} else if why := journal.WhyNoRedo(turn); why != "" {
		return false, api.Errorf(api.CodeConflict, "that turn cannot be redone: %s", why)
	}
	j.id, j.message, j.body, r.stored = journal.RedoID(turn), turn.Message, turn.Body, turn.Id == ""
	if r.stored {
		j.body = turn.StoredBody
	}
	receipt, err := a.journal.Receipt(j.id)
	if err != nil {
		return false, err
	} else if receipt != nil {
		return false, r.repeat(a, j, receipt)
	}
	sum := j.fingerprint() // its mail and calls are as a client's message's, and so have the same keys after a restore
	j.cause = a.firstCause(j.id).Then(sum[0]).Then(sum[1])
	j.scope = &pb.Scope{Id: j.cause.Kin(), Root: a.firstCause(j.id)}
	return true, nil
}

func (r *redo) repeat(a *activation, j *job, receipt *pb.Receipt) error {
	same, err := a.journal.Repeats(j.message, j.body, receipt)
	if err != nil {
		return err
	} else if !same || receipt.Refused {
		return api.Errorf(api.CodeIDReused, "the id of its redo, %q, has had another turn, at %d", j.id, receipt.Position)
	}
	ack := api.Ack{Position: ident.Position(receipt.Position), Token: ident.Token(receipt.Token), Duplicate: true}
	a.answerWhenSaved(j, ack, nil)
	return nil
}

// complete makes a turn a redo. It takes the error of the handler's run, and fails if that is a refusal.
func (r *redo) complete(j *job, t *journal.Turn, err error) error {
	t.Record.RedoOf, t.Fingerprint, t.KeepID = uint64(r.position), j.fingerprint(), true
	if refusal, ok := errors.AsType[*app.Refusal](err); ok {
		return api.Errorf(api.CodeRefused, "%s", refusal.Reason)
	}
	return nil
}

// redo is nil unless the job is one.
func (j *job) redo() *redo {
	if j.order == nil {
		return nil
	}
	return j.order.redo
}

func (j *job) hasStoredBody() bool { return j.kind != sendJob && (j.redo() == nil || j.redo().stored) }
