package journal

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A timer has two rows: one under its name, and one in an [Agenda]. A call may be in several: see [ListingsOf].

// Timer is the timer of that name, or nil if none is set.
func (a *Actor) Timer(name string) (*pb.Timer, error) {
	return readTimer(name, a.lookup, a.search)
}

// Timer reads a committed timer, or nil if there is none of that name.
func (s *Reader) Timer(a ident.Actor, name string) (*pb.Timer, error) {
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
	names = slices.DeleteFunc(a.unsaved.names(kindTimer), func(name string) bool { return app.ExchangeOf(name) != "" })
	err = walk(a.s.DB, timers, func(it *disk.Iterator) error {
		for ok, n := it.First(), 0; ok && n < app.MaxTurnRows; ok, n = it.Next(), n+1 {
			names = append(names, string(it.Key()[len(timers.Start):]))
		}
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), a.s.checked(err)
}

// cancelTimer deletes all of a timer's rows, if it is set.
func (d *Draft) cancelTimer(name string) error {
	old, err := d.actor.Timer(name)
	if old == nil {
		return err
	}
	return d.deleteTimer(name, old)
}

func (d *Draft) deleteTimer(name string, old *pb.Timer) error {
	if old.BulkApart {
		d.deleteBulk(name)
	}
	return d.replaceTimer(name, old, nil)
}

// replaceTimer writes a timer's row and keeps the agendas in step, but leaves the row of its bulk. Either timer may be nil.
func (d *Draft) replaceTimer(name string, old, timer *pb.Timer) error {
	was, now := ListingsOf(old), ListingsOf(timer)
	for _, l := range was {
		if !slices.Contains(now, l) {
			k, order := l.Agenda.place(l.DueMs)
			d.write(k, order, []byte(name), nil, true)
		}
	}
	for _, l := range now {
		if !slices.Contains(was, l) {
			k, order := l.Agenda.place(l.DueMs)
			d.write(k, order, []byte(name), agendaValue(timer.SetAt, d.actor.s.AgeMs()), false)
		}
	}
	if timer == nil {
		d.put(kindTimer, name, nil)
	} else {
		d.putTimerRow(name, timer)
	}
	if old.GetParked() && !timer.GetParked() {
		return d.putParked(ParkedID("", name, old.SetAt), nil)
	}
	return nil
}

// Reschedule replaces a timer by a changed copy of itself, which keeps the position that set it.
func Reschedule(name string, timer *pb.Timer) Aside {
	return func(d *Draft) error {
		old, err := d.actor.Timer(name)
		if old.GetCall().GetDoubtful() && !timer.Call.GetDoubtful() {
			err = d.vouchBefore(timer)
		}
		d.moveBulk(name, timer)
		return errors.Join(err, d.replaceTimer(name, old, timer))
	}
}

// parkTimer takes a timer out of its agenda, if it is set. A call keeps its deadline.
func (d *Draft) parkTimer(p *pb.Stuck) error {
	old, err := d.actor.Timer(string(p.Timer))
	if old == nil {
		return err
	}
	timer := proto.CloneOf(old)
	timer.Parked = true
	if IsCall(timer) && !p.Doubtful { // see [ParkCall] for one in doubt
		NoteFailure(timer, "parked: its provider has crashed a process", p.Record.TimeMs, true)
	}
	return d.replaceTimer(string(p.Timer), old, timer)
}

func (d *Draft) setTimers(t *Turn) error {
	calls := turnCalls{d: d, t: t}
	if calls.noteEnding(); len(t.Output.Timers) == 0 {
		return nil
	}
	scope := d.outgoingOf(t).stays()
	for i, cause := range timerCauses(t) {
		timer := &t.Output.Timers[i]
		row := &pb.Timer{
			DueMs: timer.DueMs, SetAt: uint64(t.Position),
			EveryMs: timer.Every.Milliseconds(), EveryNs: int32(timer.Every % time.Millisecond), RoundingNs: int32(timer.Rounding),
			Message: timer.Message, Body: timer.Body, Trace: t.Record.Trace, Cause: cause, Scope: scope,
		}
		var err error
		if timer.Call != nil {
			err = calls.add(timer, row)
		} else if err = d.cancelTimer(timer.Name); err == nil && timer.Message != "" {
			row.KeepsPlace = timer.DueMs > momentOf(t) && d.actor.s.mayWrite(keepsPlaceVersion)
			err = d.replaceTimer(timer.Name, nil, row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepsPlaceVersion brought a timer's KeepsPlace.
const keepsPlaceVersion = 13

// momentOf is the time after which a timer that a turn sets is in the future, and so keeps its place: it fires before all
// of its actor's later timers, however late it is. The turn of such a timer counts as taken at its due time.
// So due times rise along a chain of them, and only so many steps can come before any other timer.
func momentOf(t *Turn) int64 {
	if t.Fired.GetKeepsPlace() {
		return min(t.Fired.DueMs, t.Record.TimeMs)
	}
	return t.Record.TimeMs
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
	case timer.Call != nil && timer.Call.Name != "":
		return []string{"named call", timer.Call.Service, timer.Call.Name}
	case timer.Call != nil:
		return []string{"call", timer.Call.Service, string(app.Unmarked(timer.Call.Request))}
	case app.ExchangeOf(timer.Name) != "":
		return []string{"sequel", timer.Message}
	}
	return []string{"timer", timer.Name}
}

// BeatOf is what a timer's turn at that time stands for.
func BeatOf(row *pb.Timer, nowMs int64) app.Beat { return timerOf("", row).Beat(nowMs) }

// timerOf reads a row that setTimers wrote, other than a call's.
func timerOf(name string, row *pb.Timer) app.Timer {
	return app.Timer{
		Name: name, DueMs: row.DueMs, Message: row.Message, Body: row.Body,
		Every: time.Duration(row.EveryMs)*time.Millisecond + time.Duration(row.EveryNs), Rounding: time.Duration(row.RoundingNs),
	}
}
