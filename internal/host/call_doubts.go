package host

import (
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// callDoubts says why a call is in doubt, as an operator is told. See [journal.DoubtsOf].
var callDoubts = map[pb.Doubt]struct{ kind, reason string }{
	pb.Doubt_ERASED_ANSWER: {api.ErasedAnswer, "this actor was erased after a restore or a recovery, " +
		"so it cannot know whether a lost call has done what this one asks, and a retry also lets its later calls through"},
	pb.Doubt_UNDATED_HOLD: {api.UndatedHold, "its deadline has passed, unless that paused under a hold " +
		"whose beginning an earlier release did not note"},
	pb.Doubt_OLD_NAME: {api.OldName, "an earlier release left a call of this name in doubt, and did not note whether " +
		"the actor was erased since, so the service may know this key for another request"},
	pb.Doubt_SUM_OF_BEATS: {api.SumOfBeats, "it comes of a turn that stood for several beats of a timer, and lost turns may have called " +
		"for some of those, under this key or under others"},
	pb.Doubt_KEY_MAY_DIFFER: {api.KeyMayDiffer, "it has no name, and mail or a timer made it while calls were held, " +
		"or for work from before their release and ahead of `keelhaul calls settle`, " +
		"so the service may have had it from a lost turn under another key"},
}

const callDoubtAdvice = "compare it, in `keelhaul calls list`, with the service's books; " +
	"`keelhaul calls answer` it if that is done, and `keelhaul parked retry` it if it is to leave"

// callDoubtOf says why a message was parked. Below cluster version 13 every doubt of a call is stored as that of an erasure,
// and only the reason says which it is. Under that kind, it could not be retried without those of erased actors.
func callDoubtOf(p *pb.Stuck) pb.Doubt {
	if p.Doubt == pb.Doubt_ERASED_ANSWER {
		for doubt, told := range callDoubts {
			if strings.HasPrefix(p.Record.Reason, told.reason) {
				return doubt
			}
		}
	}
	return p.Doubt
}

// kindOfCallDoubt is empty for mail.
func kindOfCallDoubt(p *pb.Stuck) string { return callDoubts[callDoubtOf(p)].kind }

// reasonAfterFailure keeps a call's doubt in front, since a failed retry has not ended it.
func reasonAfterFailure(p *pb.Stuck, failure string) string {
	if doubt, inDoubt := callDoubts[callDoubtOf(p)]; inDoubt {
		return limits.Cut(doubt.reason+"; a retry has failed: "+failure, limits.Reason)
	}
	return failure
}

// doubtsOf is [journal.DoubtsOf] for the present.
func doubtsOf(sh *shard, actor ident.Actor, timer string, call *pb.Timer) ([]pb.Doubt, error) {
	now, _ := sh.Time()
	return journal.DoubtsOf(sh.session, journal.ListedCall{Actor: actor, Name: timer, Timer: call}, now.UnixMilli())
}

// parkCall sets the job's call aside for an operator. No attempt may be under way, or its answer would be dropped.
func parkCall(a *activation, j *job, call *pb.Timer, doubts []pb.Doubt) error {
	sh := a.shard
	j.takeCall(call)
	p := &pb.Stuck{Record: j.record(sh.timeOf(j)), Timer: []byte(j.timer), Number: call.SetAt}
	if call.Parked { // it keeps what it says of crashes
		earlier, err := a.journal.Parked(idOf(p))
		if err != nil {
			return err
		}
		p.Tries, p.Crash, p.CrashedIn = earlier.GetTries(), earlier.GetCrash(), earlier.GetCrashedIn()
	}
	var reasons []string
	for _, doubt := range doubts {
		reasons = append(reasons, callDoubts[doubt].reason)
	}
	p.Record.Node, p.Record.Reason = sh.Name, strings.Join(reasons, "; besides, ")+"; "+callDoubtAdvice
	if err := spendOnParking(sh, j, p); err != nil {
		return err
	}
	sh.complaint.Do(func() {
		sh.Env.Log.Error("parking a call that is in doubt; see `keelhaul parked`", "actor", a.actor.String(), "id", idOf(p), "doubt", callDoubts[doubts[0]].kind)
	})
	wake.Up(sh.parking.wake)
	return a.aside(j, journal.ParkCall(p, doubts), func() {
		sh.answer(j, api.Ack{}, nil)
		wake.Up(sh.calls.failing.wake)
	})
}

// takeCall makes a job that of a call which has no result, as it is shown while it is parked.
func (j *job) takeCall(call *pb.Timer) {
	j.message, j.body, j.setAt = call.Message, call.Request, ident.Position(call.SetAt)
	j.exchange, j.service = app.ExchangeOf(j.timer), call.Service
}
