package host

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// An actor's timers mostly reach its mailbox in order. But the scan sees none that is not yet committed, and
// one that found no room on the disks comes back only later. So their order is kept here, where each has its turn.
//
// A timer lets all go first that are due earlier, of those that its actor has when it first comes to its turn, and of those that
// keep their place. Any other was set in the past, and a chain of those must not keep it waiting. Nor must a timer whose handler fails.
//
// It lets only a few go at a time, and then queues again at the mailbox's end. So a backlog of timers shuts out no send and no mail.

// timerLine is a timer's job, and those that it has let go first. It belongs to their actor's worker.
type timerLine struct {
	owner   *job
	setBy   ident.Position // its actor's, when the owner first came to its turn
	last    journal.Firing // of those that it has let go first, and that have come to their turn
	stalled bool           // one of them must wait, and so must all behind it
}

var errBehind = errors.New("an earlier timer has yet to fire")

// keepOrder reports whether a due timer is its actor's next. If not, and there is no error, its job is answered or back in the mailbox.
func (a *activation) keepOrder(j *job, dueMs int64) (next bool, err error) {
	line, order := j.line, a.journal.TimerOrder()
	switch {
	case line == nil:
		line = &timerLine{owner: j, setBy: a.journal.Position(), last: journal.Firing{DueMs: -1}}
	case line.stalled:
		return false, errBehind
	case line.owner != j && order.Overtaken(dueMs): // by a step of a chain; the owner will list them again
		a.answerWhenSaved(j, api.Ack{}, nil)
		return false, nil
	case line.owner != j:
		line.last = journal.Firing{Name: j.timer, DueMs: max(dueMs, 0)}
		return true, nil
	}
	earlier, err := order.Before(dueMs, line.setBy, func(f journal.Firing) bool {
		return !f.After(line.last) || a.shard.parking.hasFailed(f) // one that went first and is still set has failed, counted or not
	})
	if len(earlier) == 0 || err != nil {
		return err == nil, err
	}
	j.work.Release()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shard.over.Load() { // and so the mailbox may have been drained
		return false, ErrNotHost
	}
	earlier = earlier[:a.mailbox.shareOfLap(len(earlier))]
	var jobs jobList
	for _, e := range earlier { // If one fails, the scan comes to it by itself.
		jobs.push(&job{kind: timerJob, timer: e.Name, setAt: e.SetAt, line: line, done: func(api.Ack, error) {}})
		a.takeOn(jobs.last, nil)
	}
	j.line = line
	a.mailbox.cutIn(jobs)
	a.mailbox.add(listOf(j))
	return false, nil
}

// shareOfLap divides so many earlier timers between a line and those that wait in the mailbox. Each gets at least one.
func (m *mailbox) shareOfLap(timers int) int {
	lines := 1
	for j := m.first; j != nil && lines < timers; j = j.next {
		if j.line != nil {
			lines++
		}
	}
	return timers / lines
}

// turnedAway takes why one of the line's jobs has got no turn. The line may be nil.
func (l *timerLine) turnedAway(why error) {
	if l != nil && !isProgramsFailure(why) {
		l.stalled = true
	}
}

// isProgramsFailure reports whether a job's handler failed, is missing, or said "not yet".
func isProgramsFailure(err error) bool {
	e, ok := errors.AsType[*api.Error](err)
	return ok && (e.Code == api.CodeHandlerFailed || e.Code == api.CodeUnknownMessage || e.Code == api.CodeNotYet)
}

// hasFailed reports whether a timer is on its way to being parked.
func (p *parking) hasFailed(f journal.Firing) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, failed := p.suspects[suspect{actor: f.Actor, timer: f.Name, number: uint64(f.SetAt)}]
	return failed
}
