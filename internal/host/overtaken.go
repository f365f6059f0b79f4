package host

import (
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A redone message has been overtaken by the turns since its refusal, and so has all that comes of it: its
// timers, sequels and mail, and theirs. Their scopes say so. None of that work may erase or end an actor
// that has had such turns, until an operator says so. Nobody waits for it, so it fails, and is parked.

var errOvertaken = api.Errorf(api.CodeHandlerFailed, "it comes of a redo, and would erase or end the actor, which may have had "+
	"turns between the refusal and that redo; see its history, and then run `keelhaul parked retry` or `keelhaul parked skip`")

// checkOvertaken is for a turn whose scope comes of a redo.
func checkOvertaken(a *activation, j *job, t *journal.Turn) error {
	ends := t.Output.Ends || t.Output.Erases
	// A timer may outlast the history, so it takes the verdict along.
	if late := t.MailScope.Redone; late.Overtaken == nil && (ends || len(t.Output.Timers) > 0) {
		saved := a.journal.Position()
		a.mu.Lock()
		for saved > 0 && a.unsaved.has(saved) {
			saved--
		}
		a.mu.Unlock()
		overtaken, err := journal.Overtaken(a.journal, saved, late, j.now.UnixMilli())
		if err != nil {
			return err
		}
		t.MailScope = proto.CloneOf(t.MailScope)
		t.MailScope.Redone.Overtaken = &overtaken
	}
	if allowed := j.parked.GetOvertaken() && j.order.byOperator; ends && t.MailScope.Redone.GetOvertaken() && !allowed {
		return errOvertaken
	}
	return nil
}

// markLate has a redo's timers and mail say that they come of it.
func (r *redo) markLate(t *journal.Turn, overtaken bool) {
	t.MailScope.Redone = &pb.Redone{RefusedMs: r.refusedMs, RedoneMs: t.Record.TimeMs, Overtaken: &overtaken}
}

// overtaken reports whether the refusal's own actor has had a later turn. The redos of earlier
// refusals do not count, since they come before it in their senders' order. Mail that came of a redo may have been overtaken
// before its own refusal, too.
func (r *redo) overtaken(a *activation, nowMs int64) (bool, error) {
	for position := r.Position + 1; position <= a.journal.Position(); position++ {
		turn, err := journal.PastTurn(a.journal, position) // nil if it is not in the history yet
		if turn == nil || turn.RedoOf == 0 || turn.RedoOf > uint64(r.Position) {
			return true, err
		}
	}
	if r.cameOf == nil || r.cameOf.Overtaken != nil {
		return r.cameOf.GetOvertaken(), nil
	}
	return journal.Overtaken(a.journal, r.Position-1, r.cameOf, nowMs)
}
