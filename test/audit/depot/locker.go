package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

var lockers = actor.Define("locker",
	actor.Holds(slots),
	actor.On[Poke]("poke"),
	actor.On[Toil]("toil"),
	actor.OnQuestion[Put]("put"),
	actor.On[End]("end"),
	actor.On[Tell]("tell"),
	actor.On[Letter]("letter", actor.Internal),
	actor.OnQuestion[Quiz]("quiz", actor.Internal),
	actor.OnAnswer[Answered]("answered"),
	actor.On[Beat]("beat"),
	actor.On[Tick]("tick", actor.Internal),
)

// Locker counts the turns that it has applied since it last ended, and adds up
// the answers that it has heard.
type Locker struct {
	Turns int64  `json:"turns"`
	Heard uint64 `json:"heard"`
}

const slots actor.Collection[Locker, string, int64] = "slots"

var errRefused = errors.New("refused on request")

// Ending is how a handler ends once it has done its work, so that there is
// something to discard.
type Ending string

func (e Ending) play() error {
	switch e {
	case "refuse":
		return errRefused
	case "panic":
		panic("hush-hush") // which the audit looks for in the logs
	case "stall":
		time.Sleep(3 * time.Second)
	}
	return nil
}

// Poke only takes a turn.
type Poke struct{}

func (Poke) Apply(t *actor.Turn[Locker]) error {
	t.State.Turns++
	return nil
}

// Toil keeps a processor busy, so that one recorder can overload several nodes.
type Toil struct{}

func (Toil) Apply(t *actor.Turn[Locker]) error {
	t.State.Turns++
	for start := time.Now(); time.Since(start) < 5*time.Millisecond; {
	}
	return nil
}

// Put fills a slot, or empties it if the value is 0.
type Put struct {
	Key    string   `json:"key"`
	Value  int64    `json:"value"`
	Then   Ending   `json:"then"`
	Fatal  Fatality `json:"fatal"`
	Serial int64    `json:"serial"`
}

// Found is what a Put saw: the value before it, and the length and the first key
// from its own on after it.
type Found struct {
	Was  int64  `json:"was"`
	Len  int    `json:"len"`
	Next string `json:"next"`
}

func (m Put) Answer(t *actor.Turn[Locker]) (found Found, err error) {
	t.State.Turns++
	found.Was, _ = slots.Get(t, m.Key)
	if m.Value == 0 {
		slots.Delete(t, m.Key)
	} else {
		slots.Put(t, m.Key, m.Value)
	}
	found.Len = slots.Len(t)
	for key := range slots.Scan(t, m.Key, 1) {
		found.Next = key
	}
	m.Fatal.strike(m.Serial)
	return found, m.Then.play()
}

// End ends the locker.
type End struct{}

func (End) Apply(t *actor.Turn[Locker]) error {
	t.End()
	return nil
}

// Tell sends a Letter: By "mail", as a "question", or to itself by "timer".
type Tell struct {
	Letter
	To        actor.Key[Locker] `json:"to"`
	By        string            `json:"by"`
	TimeoutMs int64             `json:"timeout_ms"`
	Then      Ending            `json:"then"`
}

func (m Tell) Apply(t *actor.Turn[Locker]) error {
	t.State.Turns++
	switch m.By {
	case "mail":
		actor.Send(t, m.To, m.Letter)
	case "question":
		actor.Ask(t, m.To, Quiz(m.Letter), time.Duration(m.TimeoutMs)*time.Millisecond, Answered{m.Serial})
	case "timer":
		t.SetTimer(fmt.Sprint(m.Serial), 0, m.Letter)
	}
	return m.Then.play()
}

// Letter is known by its serial. Its receiver refuses it if it says Spurn, and
// panics at it, for as long as the audit likes, if it is Fragile. One that is
// also Fatal ends the process instead. A refusal is Rant bytes long, if that is set.
type Letter struct {
	Serial  int64    `json:"serial"`
	Spurn   bool     `json:"spurn"`
	Fragile bool     `json:"fragile"`
	Fatal   Fatality `json:"fatal"`
	Rant    int      `json:"rant"`
}

func (m Letter) Apply(t *actor.Turn[Locker]) error {
	t.State.Turns++
	if m.Fragile {
		if _, err := os.Stat(filepath.Join(*hazards, fmt.Sprint(m.Serial))); err == nil {
			m.Fatal.strike(m.Serial)
			return Ending("panic").play()
		}
	}
	if m.Rant > 0 {
		return rant(m.Rant)
	}
	if m.Spurn {
		return errRefused
	}
	return nil
}

// Quiz is a Letter that is answered with the position of its turn.
type Quiz Letter

func (m Quiz) Answer(t *actor.Turn[Locker]) (uint64, error) {
	return t.Position(), Letter(m).Apply(t)
}

// Answered is the sequel of a Quiz.
type Answered struct {
	Serial int64 `json:"serial"`
}

func (Answered) Resume(t *actor.Turn[Locker], position uint64, _ error) error {
	t.State.Turns++
	t.State.Heard += position
	return nil
}

// Beat sets the repeating timer, or cancels it if the interval is 0.
type Beat struct {
	DueMs   int64 `json:"due_ms"`
	EveryMs int64 `json:"every_ms"`
	Spurn   bool  `json:"spurn"`
}

func (m Beat) Apply(t *actor.Turn[Locker]) error {
	t.State.Turns++
	if m.EveryMs == 0 {
		t.CancelTimer("beat")
	} else {
		t.RepeatTimer("beat", time.UnixMilli(m.DueMs), time.Duration(m.EveryMs)*time.Millisecond, Tick(m))
	}
	return nil
}

// Tick is one firing of a Beat.
type Tick Beat

func (m Tick) Apply(t *actor.Turn[Locker]) error {
	return Letter{Spurn: m.Spurn}.Apply(t)
}
