package host

import (
	"errors"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// sweeper is the host's part in a shard's [journal.Sweep]s: it paces them, and takes their visits to the actors.
type sweeper struct {
	*shard
	sweeps    []*journal.Sweep
	oldValues *journal.Sweep // among those
	overruns  overruns
}

func newSweeper(sh *shard) *sweeper {
	s := &sweeper{shard: sh}
	s.oldValues = sh.session.NewSweep(journal.OldValuesJob(s.rewrite), s.step)
	build, check := sh.session.IndexJobs(sh.index)
	s.sweeps = []*journal.Sweep{s.oldValues}
	for _, job := range []*journal.SweepJob{journal.MailRowsJob(), build, check, sh.session.EraseAgainJob()} {
		s.sweeps = append(s.sweeps, sh.session.NewSweep(job, s.step))
	}
	return s
}

func (s *sweeper) run() {
	var all sync.WaitGroup
	for _, sweep := range s.sweeps {
		all.Go(sweep.Run)
	}
	all.Go(s.session.NewIDExpiry(s.stepThatFrees).Run)
	all.Wait()
}

// step returns once the changes of some visits are saved. They take only time, memory and disk space that is spare.
func (s *sweeper) step(visits []*journal.Visit) error { return s.stepDownTo(ident.RoomAmple, visits) }

// stepThatFrees is for visits that delete. A disk that is short needs those most.
func (s *sweeper) stepThatFrees(visits []*journal.Visit) error {
	return s.stepDownTo(ident.RoomGone, visits)
}

func (s *sweeper) stepDownTo(worst ident.Room, visits []*journal.Visit) error {
	ctx := s.session.Context()
	for wait := s.sweepPace.wait(s.requests.Load(), len(visits)); wake.After(ctx, wait); wait = retryFailed {
		task := admission.Task{Flow: admission.Flow{Class: admission.Background}, Cost: 1 + len(visits)}
		if _, refusal := s.Queue.Wait(ctx, task); refusal == nil && s.hasRoom(worst, visits) {
			if visits = s.try(visits); len(visits) == 0 && ctx.Err() == nil {
				return nil
			}
		}
	}
	return journal.ErrEnded
}

func (s *sweeper) hasRoom(worst ident.Room, visits []*journal.Visit) bool {
	room, bytes := s.disks(), 0
	for _, v := range visits {
		bytes += turnOverhead + v.Bytes
	}
	if len(visits) == 0 { // only its progress is saved
		worst = max(worst, ident.RoomLow)
	}
	return room.Level <= worst && room.spend(bytes, true)
}

// try returns the visits that have not been made.
func (s *sweeper) try(visits []*journal.Visit) (again []*journal.Visit) {
	outcomes := make([]error, len(visits))
	var all sync.WaitGroup
	all.Add(len(visits))
	for i, v := range visits {
		visit := func(a *activation, j *job) error { return a.receiveVisit(j, v) }
		s.accept(v.Actor, admission.Background, &job{errand: visit, done: func(_ api.Ack, err error) {
			outcomes[i] = err
			all.Done()
		}})
	}
	all.Wait()
	for i, err := range outcomes {
		if errors.Is(err, journal.ErrTooLarge) {
			visits[i].Leave("a value", err.Error(), false)
		} else if err != nil {
			again = append(again, visits[i])
		}
	}
	return again
}

// receiveVisit is the worker's part. The actor's next turn waits for it, as for any job.
func (a *activation) receiveVisit(j *job, v *journal.Visit) error {
	saved := make(chan error, 1)
	a.whenSaved(func(err error) { saved <- err })
	if <-saved != nil {
		return journal.ErrEnded
	} else if err := a.reserve(j, v.Bytes); err != nil {
		return err
	}
	answer := func() { a.shard.answer(j, api.Ack{}, nil) }
	change, err := v.Plan(a.journal)
	if err != nil {
		return err
	} else if change == nil {
		answer()
		return nil
	}
	return a.aside(j, change, answer)
}
