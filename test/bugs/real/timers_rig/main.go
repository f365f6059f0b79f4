//go:build ignore

// Jobs with timers of a chosen cost, and probes that note how late their own timers and mail are.
package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Job struct {
	Set, Fired, Pokes, Disorder int
	LastDue, Late               int64
	Pad                         string
}

// Arm sets Count timers, Step ms apart.
type Arm struct {
	Due, Step        int64
	Count, Pad, Body int
	Name             string
	Fire             Fire
}

func (m Arm) Apply(t *actor.Turn[Job]) error {
	if m.Pad > 0 {
		t.State.Pad = strings.Repeat("x", m.Pad)
	}
	m.Fire.Pad = strings.Repeat("y", m.Body)
	for i := range m.Count {
		t.SetTimerAt(fmt.Sprintf("%s%07d", m.Name, t.State.Set), time.UnixMilli(m.Due+int64(i)*m.Step), m.Fire)
		t.State.Set++
	}
	return nil
}

type Fire struct {
	BusyUs, SleepUs int64
	Fail            bool
	Steps           int
	Gap             int64
	Pad             string
	To, Next        string // Next names the following step, if given
}

func (m Fire) Apply(t *actor.Turn[Job]) error {
	if m.Fail {
		panic("a bug")
	}
	for began := time.Now(); time.Since(began).Microseconds() < m.BusyUs; {
	}
	time.Sleep(time.Duration(m.SleepUs) * time.Microsecond)
	s, due := &t.State, t.Due().UnixMilli()
	if due < s.LastDue {
		s.Disorder++
	}
	s.Fired, s.LastDue, s.Late = s.Fired+1, due, max(s.Late, t.Now().UnixMilli()-due)
	if m.To != "" {
		actor.Send(t, actor.Key[Job](m.To), Poke{})
	}
	if m.Steps > 0 {
		m.Steps--
		t.SetTimerAt(cmp.Or(m.Next, fmt.Sprint("step", t.Position())), time.UnixMilli(due+m.Gap), m)
	}
	return nil
}

// Expire is a timer with a quick handler of its own. A client sends it with At, to set it.
type Expire struct{ At int64 }

func (m Expire) Apply(t *actor.Turn[Job]) error {
	if m.At == 0 {
		return Fire{}.Apply(t)
	}
	t.SetTimerAt("expire", time.UnixMilli(m.At), Expire{})
	return nil
}

type Poke struct{}

func (Poke) Apply(t *actor.Turn[Job]) error { t.State.Pokes++; return nil }

type Probe struct {
	Ticks, Mails        int
	Late, MailLate, Due int64
}

// Tick comes again Every ms after its turn.
type Tick struct {
	Every, First int64
	Mail         bool
}

func (m Tick) Apply(t *actor.Turn[Probe]) error {
	s, now := &t.State, t.Now().UnixMilli()
	if s.Due > 0 {
		s.Late = max(s.Late, now-s.Due)
	}
	s.Ticks, s.Due = s.Ticks+1, now+m.Every+m.First
	m.First = 0
	t.SetTimerAt("tick", time.UnixMilli(s.Due), m)
	if m.Mail {
		actor.Send(t, t.Key()+"m", Note{now})
	}
	return nil
}

// Once sets one timer, for a date.
type Once struct{ At int64 }

func (m Once) Apply(t *actor.Turn[Probe]) error {
	s := &t.State
	if s.Due = m.At; m.At > 0 {
		t.SetTimerAt("once", time.UnixMilli(m.At), Once{})
	} else {
		s.Ticks, s.Late = s.Ticks+1, t.Now().Sub(t.Due()).Milliseconds()
	}
	return nil
}

type Note struct{ Sent int64 }

func (m Note) Apply(t *actor.Turn[Probe]) error {
	t.State.Mails, t.State.MailLate = t.State.Mails+1, max(t.State.MailLate, t.Now().UnixMilli()-m.Sent)
	return nil
}

func main() {
	keelhaul.Main(
		actor.Define("job", actor.On[Arm]("arm"), actor.On[Fire]("fire"), actor.On[Expire]("expire"), actor.On[Poke]("poke")),
		actor.Define("probe", actor.On[Tick]("tick"), actor.On[Once]("once"), actor.On[Note]("note")),
	)
}
