package journal

import (
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A timer has two rows: one under its name, and one in an [Agenda].

// Timer is the timer of that name, or nil if none is set.
func (a *Actor) Timer(name string) (*pb.Timer, error) {
	return readTimer(name, a.lookup, a.search)
}

// Timer reads a committed timer, or nil if there is none of that name.
func (s *Session) Timer(a ident.Actor, name string) (*pb.Timer, error) {
	read := func(k kind, name string, m codec.Message) (bool, error) {
		found, err := get(s.DB, ownerOf(a).key(k, nil, []byte(name)), m)
		return found, s.checked(errors.Join(err, s.join(a.Slice(), m)))
	}
	return readTimer(name, read, read)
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
	old, err := d.unsetTimer(name)
	if old.GetBulkApart() {
		d.deleteBulk(name)
	}
	return old, err
}

// unsetTimer is cancelTimer, but leaves the row of its bulk.
func (d *Draft) unsetTimer(name string) (*pb.Timer, error) {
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
	d.putTimerRow(name, timer)
	k, order := AgendaOf(timer).place(timer.DueMs)
	d.write(k, order, []byte(name), agendaValue(timer.SetAt, d.actor.s.AgeMs()), false)
}

func (d *Draft) setTimers(t *Turn) error {
	causes, counts, scope := timerCauses(t), map[string]uint64{}, d.outgoingOf(t).stays()
	for i, cause := range causes {
		timer := &t.Output.Timers[i]
		if cause != nil && timer.Call != nil {
			key, err := d.callKey(t, timer, cause, counts)
			if err != nil {
				return err
			}
			// After a forced recovery the same mail may come twice. Its second call has
			// the first's key, but must not replace the first's sequel.
			timer.Name = app.SequelTimer(key)
			if pending, err := d.actor.Timer(timer.Name); err != nil {
				return err
			} else if pending != nil {
				timer.Name = app.SequelTimer(app.Again(key, t.Position))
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
			Message: timer.Message, Body: timer.Body, Trace: t.Record.Trace, Cause: cause, Scope: scope,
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
	timers := t.Output.Timers
	return t.Cause.Effects(len(timers), func(i int) []string { return labelsOf(&timers[i]) }, func(i int) []byte { return timers[i].Body })
}

// labelsOf leaves out whatever may differ when a turn is taken again, such as a due time, or how many beats
// were missed. But calls that ask for different things must never share a key. Nor do two beats, since one causes the next.
func labelsOf(timer *app.Timer) []string {
	switch {
	case timer.Message == "":
		return nil
	case timer.Call != nil:
		return []string{"call", timer.Call.Service, string(app.Unmarked(timer.Call.Request))}
	case app.ExchangeOf(timer.Name) != "":
		return []string{"sequel", timer.Message}
	}
	return []string{"timer", timer.Name}
}

// The marks begin the names of two sorts of [kindSent] rows. They are not UTF-8, as a receiver's address is.
const (
	kinMark  = "\xfe" // and a call's Kin, or what stands for that in a scope: how many calls have had it
	callMark = "\xff" // and a call's Own: what that count was once it was made
)

// callKey is what a service is given for a call of that cause. Equal calls from one scope, or else from sibling
// turns, are numbered as they are made, so it does not matter which turn makes which. A sibling's call that
// is made again, as when a forced recovery repeats mail with no scope, keeps its number. counts has what this draft has counted.
func (d *Draft) callKey(t *Turn, call *app.Timer, cause app.Cause, counts map[string]uint64) (string, error) {
	if t.Scope != nil && d.actor.s.KeysByScope {
		equal := app.Cause(t.Scope.Id).Then(0, labelsOf(call)...)
		n, err := d.countCall(equal, counts)
		return equal.Nth(n - 1).Key(), err
	} else if !t.Cause.HasSiblings() {
		return cause.Own().Key(), nil // the turn's equal calls are numbered already
	}
	own := callMark + string(cause.Own())
	var count pb.Count
	again, err := d.actor.lookup(kindSent, own, &count)
	if !again && err == nil {
		count.Last, err = d.countCall(cause.Kin(), counts)
		d.put(kindSent, own, &count)
	}
	return cause.Kin().Nth(count.Last - 1).Key(), err
}

// countCall counts one more of some equal calls, and returns how many there now are.
func (d *Draft) countCall(equal app.Cause, counts map[string]uint64) (_ uint64, err error) {
	name := kinMark + string(equal)
	count := pb.Count{Last: counts[name]}
	if count.Last == 0 {
		_, err = d.actor.lookup(kindSent, name, &count)
	}
	count.Last++
	counts[name] = count.Last
	d.put(kindSent, name, &count)
	return count.Last, err
}

// timerOf reads a row that setTimers wrote, other than a call's.
func timerOf(name string, row *pb.Timer) app.Timer {
	return app.Timer{
		Name: name, DueMs: row.DueMs, Message: row.Message, Body: row.Body,
		Every: time.Duration(row.EveryMs)*time.Millisecond + time.Duration(row.EveryNs), Rounding: time.Duration(row.RoundingNs),
	}
}
