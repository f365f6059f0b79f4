package host

import "github.com/keelhaul/keelhaul/internal/journal"

// A costly handler's run waits for its turn in the admission queue. A scan cannot pay for that, since only a timer's
// row names its handler. So a burst of such timers leaves the disk quickly, and each would wait for all the runs before
// it while it held its actor, which meanwhile could take no send.
//
// Hence a timer that proves costly leaves its mailbox, waits for its turn by itself, and comes back paid. Its
// actor's later timers still let it go first, as they do one that is on the disk.

// unpaid sends a timer's job back to its scan. It has had no effect.
type unpaid struct{ forecast *forecast }

func (unpaid) Error() string { return "the timer's run must first wait for the processors" }

// checkPaid is for a due timer with that message. One that is in a [timerLine] has others waiting for it, and stays.
func (a *activation) checkPaid(j *job, message string) error {
	handler := a.typ.Handlers[message]
	if handler == nil || !j.pulled || j.paid || j.line != nil || !a.shard.forecasts[handler].costly() {
		return nil
	}
	return unpaid{a.shard.forecasts[handler]}
}

// fireTimer takes a timer to its actor, a second time if it comes back unpaid, and calls ended once.
func (f *firing) fireTimer(timer journal.Firing, paid bool, ended func()) {
	f.deliver(timer, &job{kind: timerJob, timer: timer.Name, setAt: timer.SetAt, paid: paid}, func(err error) {
		run, comesBack := err.(unpaid)
		if !comesBack {
			ended()
			return
		}
		const held = jobOverhead + goroutineCost
		f.nFiring.Add(1)
		f.Memory.Force(held)
		go func() {
			f.awaitRun(run.forecast, run.forecast.timerPacing)
			f.fireTimer(timer, true, ended)
			f.nFiring.Add(-1)
			f.Memory.Release(held)
		}()
	})
}
