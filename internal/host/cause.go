package host

import (
	"github.com/keelhaul/keelhaul/internal/app"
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
	case j.id != "" && !handler.ForgetID: // an id that expires may be applied again, and that is another turn
		// A restore that loses an id frees it for another message.
		sum := j.fingerprint()
		return app.Cause(nil).Then(uint64(a.shard.Lineage()), a.actor.Type, a.actor.Key, j.id).Then(sum[0]).Then(sum[1])
	}
	return app.RandomCause(a.shard.Env.Rand)
}
