package journal

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A timer has two rows: one under its name, and one in an [Agenda].

// Timer is the timer of that name, or nil if none is set.
func (a *Actor) Timer(name string) (*pb.Timer, error) {
	t := new(pb.Timer)
	if found, err := a.lookup(kindTimer, name, t); !found || err != nil {
		return nil, err
	}
	return t, nil
}

// Timer reads a committed timer, or nil if there is none of that name.
func (s *Session) Timer(a ident.Actor, name string) (*pb.Timer, error) {
	t := new(pb.Timer)
	found, err := get(s.DB, ownerOf(a).key(kindTimer, nil, []byte(name)), t)
	if err = s.checked(err); !found || err != nil {
		return nil, err
	}
	return t, nil
}

// TimerNames lists the timers that the actor may have, sequels apart. It stops at
// more than one turn could cancel.
func (a *Actor) TimerNames() (names []string, err error) {
	timers := a.all(kindTimer)
	timers.End = a.key(kindTimer, nil, []byte(app.SequelTimer("")))
	names = slices.DeleteFunc(a.s.unsavedNames(timers.Start), func(name string) bool { return app.ExchangeOf(name) != "" })
	err = walk(a.s.DB, timers, func(it *disk.Iterator) error {
		for ok, n := it.First(), 0; ok && n < app.MaxTurnRows; ok, n = it.Next(), n+1 {
			names = append(names, string(it.Key()[len(timers.Start):]))
		}
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), a.s.checked(err)
}

// cancelTimer deletes all of a timer's rows, and returns it if it was set.
func (d *Draft) cancelTimer(name string) (*pb.Timer, error) {
	old, err := d.actor.Timer(name)
	if old == nil {
		return nil, err
	}
	d.put(kindTimer, name, nil)
	if old.Parked {
		err = d.putParked(ParkedID("", name, old.SetAt), nil)
	} else {
		k, order := AgendaOf(old).place(old.DueMs)
		d.write(k, order, []byte(name), nil, true)
	}
	return old, err
}

func (d *Draft) putTimer(name string, timer *pb.Timer) {
	d.put(kindTimer, name, timer)
	k, order := AgendaOf(timer).place(timer.DueMs)
	d.write(k, order, []byte(name), agendaValue(timer.SetAt, d.actor.s.AgeMs()), false)
}

func (d *Draft) setTimers(t *Turn) error {
	causes := timerCauses(t)
	for i, cause := range causes {
		timer := &t.Output.Timers[i]
		if cause != nil && timer.Call != nil {
			// After a forced recovery the same mail may come twice. Its second call has
			// the first's key, but must not replace the first's sequel.
			timer.Name = app.SequelTimer(cause.Key())
			if pending, err := d.actor.Timer(timer.Name); err != nil {
				return err
			} else if pending != nil {
				timer.Name = app.SequelTimer(app.Again(cause.Key(), t.Position))
			}
		}
		if _, err := d.cancelTimer(timer.Name); err != nil {
			return err
		}
		if timer.Message == "" {
			continue
		}
		row := &pb.Timer{
			DueMs: timer.DueMs, SetAt: uint64(t.Position),
			EveryMs: timer.Every.Milliseconds(), EveryNs: int32(timer.Every % time.Millisecond), RoundingNs: int32(timer.Rounding),
			Message: timer.Message, Body: timer.Body, Trace: t.Record.Trace, Cause: cause,
		}
		if timer.Call != nil {
			timer.DueMs = d.actor.s.AgeMs()
			row.DueMs, row.Service, row.Request = timer.DueMs, timer.Call.Service, timer.Call.Request
		}
		d.putTimer(timer.Name, row)
	}
	return nil
}

// timerCauses has an entry for each of the turn's timers.
func timerCauses(t *Turn) []app.Cause {
	timers, effects := t.Output.Timers, app.Effects{Of: t.Cause}
	causes := make([]app.Cause, len(timers))
	for _, i := range app.ByBody(len(timers), func(i int) []byte { return timers[i].Body }) {
		if t.Cause != nil && timers[i].Message != "" {
			causes[i] = causeOf(&timers[i], &effects)
		}
	}
	return causes
}

// causeOf leaves out whatever may differ when a turn is taken again, such as a due time that is
// counted from now. But calls that ask for different things must never share a key, and nor must two beats.
func causeOf(timer *app.Timer, effects *app.Effects) app.Cause {
	switch {
	case timer.Call != nil:
		return effects.Next("call", timer.Call.Service, string(timer.Call.Request))
	case app.ExchangeOf(timer.Name) != "":
		return effects.Next("sequel", timer.Message)
	case timer.Every > 0:
		return effects.Next("beat", timer.Name).Then(timer.Beats)
	}
	return effects.Next("timer", timer.Name)
}

// timerOf reads a row that setTimers wrote, other than a call's.
func timerOf(name string, row *pb.Timer) app.Timer {
	return app.Timer{
		Name: name, DueMs: row.DueMs, Message: row.Message, Body: row.Body,
		Every: time.Duration(row.EveryMs)*time.Millisecond + time.Duration(row.EveryNs), Rounding: time.Duration(row.RoundingNs),
	}
}
