package host

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// erase takes the turn of [api.EraseMessage]. It runs none of the program's code, so it works on a state that cannot be read.
func (a *activation) erase(j *job, now time.Time) error {
	t := &journal.Turn{Record: j.record(now)}
	if j.id == "" { // the sequel of a call that was pending at an erasure
		t.Record.Outcome = pb.Outcome_SKIPPED
		return a.append(j, t)
	} else if string(j.body) != "{}" {
		return api.Errorf(api.CodeInvalid, "the body of %s must be {}: it erases all of the actor", api.EraseMessage)
	}
	t.Output = app.Output{Ends: true, Erases: true}
	t.Fingerprint, t.Identity, t.Request, t.KeepID = j.fingerprint(), journal.IdentityOf(j.message, app.Identity{}), j.send.Request, true
	t.Producer = j.send.Producer // or an earlier epoch's late message would bring the actor back
	if err := a.checkRoom(j, &t.Output, false); err != nil {
		return err
	}
	return a.append(j, t)
}

// tooLarge answers a job whose turn does not fit in an entry. An erasure must not fail for that, so it drops what it can, and its retry goes on.
func (a *activation) tooLarge(j *job, why error) error {
	if j.message != api.EraseMessage {
		return a.failed(j, why)
	}
	begun := api.Errorf(api.CodeUnavailable, "%s has so many timers that its erasure takes several requests; retry with the same id", a.actor)
	begun.ActorOnly = true
	return a.aside(j, journal.DropSomePending, func() { a.shard.answer(j, api.Ack{}, begun) })
}
