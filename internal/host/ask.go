package host

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// screenAnswer decides the race between an answer and its time-out. Both need the
// sequel's timer, both come through one mailbox, and the first to have its turn
// deletes the timer. An answer wins even if its turn fails: see [activation.callOffTimeout].
func (a *activation) screenAnswer(j *job) (owed bool, err error) {
	sequel, err := a.journal.Timer(app.SequelTimer(j.exchange))
	switch {
	case err != nil:
		return false, err
	case sequel == nil:
		a.shard.metrics.lateAnswers.Inc()
		return false, a.aside(j, journal.Drop(j.piece(), j.parked != nil), func() { a.shard.answer(j, api.Ack{}, nil) })
	}
	j.message, j.body, j.cause, j.scope = sequel.Message, sequel.Body, sequel.Cause, sequel.Scope
	return true, nil
}

// callOffTimeout is for an answer whose sequel could not take its turn. The answer has come, and will be tried again
// or parked, so its time-out must not take its place meanwhile. It reports whether it has seen to the job's answer.
func (a *activation) callOffTimeout(j *job, why error) bool {
	if j.from == "" || j.result == nil || j.message == "" { // screenAnswer names the message
		return false
	}
	name := app.SequelTimer(j.exchange)
	sequel, err := a.journal.Timer(name)
	if err != nil || sequel == nil || sequel.DueMs == app.AnsweredMs { // an error ends the session
		return false
	}
	sequel.DueMs, sequel.Parked = app.AnsweredMs, false
	return a.aside(j, journal.Reschedule(name, sequel), func() { a.shard.answer(j, api.Ack{}, why) }) == nil
}

// resume gives a job its timer's message. A sequel also gets the call's result or, if there is none, a time-out.
func (j *job) resume(timer *pb.Timer) {
	j.message, j.body, j.trace, j.cause, j.scope = timer.Message, timer.Body, timer.Trace, timer.Cause, timer.Scope
	if j.fired, j.exchange = timer, app.ExchangeOf(j.timer); j.exchange == "" {
		return
	}
	j.service, j.result = timer.Service, timer.Result
	if j.result == nil {
		j.result = &pb.Result{Ending: uint32(app.TimedOut)}
	}
}

// asked reports whether another actor waits for the job's reply.
func (j *job) asked() bool { return j.exchange != "" && j.result == nil }
