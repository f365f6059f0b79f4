package host

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// causeOf says why a job takes its turn. It is nil if nothing will need that.
func (a *activation) causeOf(j *job, handler *app.Handler, out *app.Output) app.Cause {
	switch {
	case j.timer == "" && len(out.Sends) == 0 && len(out.Timers) == 0:
		return nil
	case j.news(): // an operator says that it is news, so what comes of it repeats nothing either
		return j.cause.Own().Then(j.number, "news")
	case len(j.cause) > 0:
		return j.cause
	case j.kind != sendJob:
		return a.causeOfInherited(j)
	}
	// A restore that loses an id frees it for another message.
	sum := j.fingerprint()
	cause := a.firstCause(j.id).Then(sum[0]).Then(sum[1])
	if handler.ForgetID { // an id that expires may be applied again, and that is another turn
		return cause.Use(a.shard.Env.Rand)
	}
	return cause
}

// setScope gives a turn its root and its scope. Work that an earlier cluster version began may have no scope.
//
// It reports whether the turn is of mail behind a gap, and may lead to a call. One that
// only changes the actor's state is right whether or not it was taken before, since that was lost.
func (a *activation) setScope(j *job, t *journal.Turn) (behindGap bool, err error) {
	if t.Cause == nil {
		return false, nil
	}
	if t.Root = j.scope.GetRoot(); t.Root == nil && j.kind == sendJob {
		t.Root = a.firstCause(j.id)
	} else if t.Root == nil {
		t.Root = journal.InheritedRoot(t.Cause)
	}
	switch scoped := len(j.scope.GetId()) > 0; {
	case j.kind == sendJob, scoped && j.news():
		t.Scope = &pb.Scope{Id: t.Cause.Kin()}
	case scoped && j.from != "":
		t.Scope, behindGap, err = a.journal.ScopeOf(j.piece())
	case scoped:
		t.Scope = j.scope
	}
	leadsOn := len(t.Output.Sends) > 0 || slices.ContainsFunc(t.Output.Timers, func(t app.Timer) bool { return t.Message != "" })
	return behindGap && leadsOn, err
}

func (a *activation) firstCause(name string) app.Cause {
	return app.Cause(nil).Then(uint64(a.shard.Lineage()), a.actor.Type, a.actor.Key, name)
}

// causeOfInherited is for mail, a timer or a sequel that cluster version 2 saved, with no cause. Its
// number can stand for one, since whatever gets that number after a restore or a recovery has a cause.
func (a *activation) causeOfInherited(j *job) app.Cause {
	if j.result != nil { // the same for an answer and its time-out
		return a.firstCause("").Then(0, j.exchange)
	}
	return a.firstCause("").Then(max(j.number, uint64(j.setAt)), j.from, j.timer, j.message, string(j.body))
}
