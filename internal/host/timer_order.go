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
// A timer lets all go first that are due earlier, also those that they set in turn. But one whose handler fails must not
// keep it waiting, nor a chain that makes no headway: see [journal.Headway].
//
// It lets only a few go at a time, and then queues again at the mailbox's end. So a backlog of timers shuts out no send and no mail.

// timerLine is a timer's job, and those that it has let go first. It belongs to their actor's worker.
type timerLine struct {
	owner   *job
	setBy   ident.Position // timers that were set after this do not go first
	last    journal.Firing // the one that went first most recently, until it is known how that ended
	failed  journal.Firing // none that went first and failed comes after this, or was set after it
	stalled bool           // one of them must wait, and so must all behind it
}

var errBehind = errors.New("an earlier timer has yet to fire")

// keepOrder reports whether a due timer is its actor's next. If not, and there is no error, its job is answered or back in the mailbox.
func (a *activation) keepOrder(j *job, dueMs, nowMs int64) (next bool, err error) {
	line, at, headway := j.line, a.journal.Position(), a.journal.Headway()
	switch {
	case line == nil:
		line = &timerLine{owner: j, setBy: at}
		headway.Await(dueMs, at)
	case line.stalled:
		return false, errBehind
	case headway.Endless():
		line.setBy = max(line.setBy, headway.At())
	default:
		line.setBy = at
	}
	if err := line.noteFailure(a.journal, j); err != nil {
		return false, err
	}
	earlier, err := a.journal.TimersBefore(dueMs, line.setBy, func(f journal.Firing) bool {
		return f.SetAt <= line.failed.SetAt && !f.After(line.failed) || a.shard.parking.hasFailed(f)
	})
	if len(earlier) == 0 || err != nil {
		line.last = journal.Firing{Name: j.timer, DueMs: dueMs, SetAt: j.setAt}
		headway.Fire(line.last, nowMs, at)
		return err == nil, err
	} else if line.owner != j { // One ahead of it has set an earlier timer. The owner will find both.
		a.shard.answer(j, api.Ack{}, nil)
		return false, nil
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

// noteFailure looks, before one of the line's jobs, how the last has fared. If its timer is still set it has failed, counted or not.
func (l *timerLine) noteFailure(a *journal.Actor, j *job) error {
	last := l.last
	if l.last = (journal.Firing{}); last.Name == "" || last.Name == j.timer && last.SetAt == j.setAt { // a job may be screened twice
		return nil
	}
	row, err := a.Timer(last.Name)
	if row != nil && row.SetAt == uint64(last.SetAt) {
		if l.failed.SetAt = max(l.failed.SetAt, last.SetAt); last.After(l.failed) {
			l.failed.DueMs, l.failed.Name = last.DueMs, last.Name
		}
	}
	return err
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
