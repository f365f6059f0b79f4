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
	case j.parked.GetDoubtful(): // an operator says that it is news, so what comes of it repeats nothing either
		return j.cause.Own().Then(j.number, "news")
	case len(j.cause) > 0:
		return j.cause
	case j.id == "":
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

// scopeOf says which scope a turn of that cause is in. Work that an earlier cluster version began has none.
func (a *activation) scopeOf(j *job, cause app.Cause) (*pb.Scope, error) {
	switch {
	case cause == nil:
		return nil, nil
	case j.id != "" && a.shard.ClusterVersion() >= journal.ScopesVersion, j.scope != nil && j.parked.GetDoubtful():
		return &pb.Scope{Id: cause.Kin()}, nil
	case j.from != "":
		return a.journal.ScopeOf(j.piece())
	}
	return j.scope, nil
}

// lacksKeys reports whether a turn may lead to a call, and is of mail that is [journal.Actor.BehindGap].
// One that only changes the actor's state is right whether or not it was taken before, since that was lost.
func (a *activation) lacksKeys(j *job, out *app.Output) (bool, error) {
	if j.from == "" || len(out.Sends) == 0 && !slices.ContainsFunc(out.Timers, func(t app.Timer) bool { return t.Message != "" }) {
		return false, nil
	}
	piece := j.piece()
	piece.News = j.parked.GetDoubtful()
	return a.journal.BehindGap(piece)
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
