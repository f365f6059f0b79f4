//go:build ignore

// Shop builds on 5002eb52 and later. Its releases differ by build tags (the state's fields) and by -X main.mode.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// mode "bad" refuses whatever is marked Odd.
var mode string

const Bank actor.Service[Order, int] = "bank"
const Items actor.Collection[Acct, string, int] = "items"

type Order struct {
	Of   string `json:"of"`
	Tag  string `json:"tag"`
	Fail bool   `json:"fail,omitempty"`
}

// Op does one thing, and then has Next done by mail, a question or a timer.
type Op struct {
	Do    string `json:"do,omitempty"`
	Tag   string `json:"tag,omitempty"`
	Cents int    `json:"cents,omitempty"`
	Odd   bool   `json:"odd,omitempty"`
	To    string `json:"to,omitempty"`
	Ms    int    `json:"ms,omitempty"`
	Name  string `json:"name,omitempty"`
	Fail  bool   `json:"fail,omitempty"`
	Pad   string `json:"pad,omitempty"`
	Next  *Op    `json:"next,omitempty"`
}

type Step Op
type Query Op

func (m Step) Apply(t *actor.Turn[Acct]) error { return do(t, Op(m)) }
func (m Op) Answer(t *actor.Turn[Acct]) (int, error) {
	err := do(t, m)
	return t.State.Ops, err
}
func (m Query) Answer(t *actor.Turn[Acct]) (int, error) { return m.Cents, do(t, Op(m)) }

func do(t *actor.Turn[Acct], m Op) error {
	if m.Odd && mode == "bad" {
		return errors.New("the bad release refuses this")
	}
	s := &t.State
	s.Ops++
	s.Cents += m.Cents
	more(t, m)
	switch m.Do {
	case "refuse":
		return errors.New("no")
	case "after-pad":
		if s.Pad == "" {
			return actor.NotYet("it has no pad")
		}
	case "panic":
		panic("asked to")
	case "mail":
		actor.Send(t, actor.Key[Acct](m.To), Step(*m.Next))
	case "ask":
		actor.Ask(t, actor.Key[Acct](m.To), Query(*m.Next), time.Hour, Told{})
	case "timer":
		t.SetTimer(m.Tag, time.Duration(m.Ms)*time.Millisecond, Step(*m.Next))
	case "beat":
		t.RepeatTimer(m.Tag, t.Now(), time.Duration(m.Ms)*time.Millisecond, Step(*m.Next))
	case "stop":
		t.CancelTimer(m.Tag)
	case "pay":
		var options []actor.CallOption
		if m.Name != "" {
			options = append(options, actor.Named(m.Name))
		}
		if m.Ms > 0 {
			options = append(options, actor.Deadline(time.Duration(m.Ms)*time.Millisecond))
		}
		actor.Call(t, Bank, Order{string(t.Key()), m.Tag, m.Fail}, Paid{}, options...)
	case "cancel":
		actor.CancelCall(t, Bank, actor.Named(m.Name))
	case "item":
		Items.Put(t, m.Tag, m.Cents)
	case "pad":
		s.Pad = m.Pad
	case "end":
		t.End()
	case "erase":
		t.Erase()
	}
	return nil
}

type Told struct{}

func (Told) Resume(t *actor.Turn[Acct], _ int, err error) error {
	if t.State.Told++; err != nil {
		t.State.Errors = append(t.State.Errors, err.Error())
	}
	return nil
}

type Paid struct{}

func (Paid) Resume(t *actor.Turn[Acct], _ int, err error) error {
	if none, ok := errors.AsType[*actor.Unanswered](err); ok {
		t.State.Errors = append(t.State.Errors, fmt.Sprint(err, " acted=", none.MayHaveActed))
	} else if err != nil {
		t.State.Errors = append(t.State.Errors, err.Error())
	} else {
		t.State.Paid++
	}
	return nil
}

func main() {
	books, _ := os.OpenFile(os.Getenv("BOOKS"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	parts := append([]actor.Part[Acct]{
		actor.Holds(Items), actor.OnQuestion[Op]("op"), actor.On[Step]("step", actor.Internal), actor.OnQuestion[Query]("query", actor.Internal),
		actor.OnAnswer[Told]("told"), actor.OnAnswer[Paid]("paid"),
	}, ownParts...)
	with := os.Getenv("WITH")
	if strings.Contains(with, "feed") {
		parts = append(parts, actor.Feed[Acct]())
	}
	if strings.Contains(with, "index") {
		parts = append(parts, actor.Index("mod", 1, func(a Acct) (int64, bool) { return int64(a.Cents % 7), true }))
	}
	if seconds, _ := strconv.Atoi(os.Getenv("KEEP_IDS")); seconds > 0 {
		parts = append(parts, actor.KeepIDsAfterEnd[Acct](time.Duration(seconds)*time.Second))
	}
	if seconds, _ := strconv.Atoi(os.Getenv("BODIES")); seconds > 0 {
		parts = append(parts, actor.ShortenRetention[Acct](time.Duration(seconds)*time.Second))
	}
	keelhaul.App{Types: []actor.Definition{actor.Define("acct", parts...)}, Setup: func(n *keelhaul.Node) error {
		n.Services = []actor.Provider{Bank.Provide(func(_ context.Context, key string, o Order) (int, error) {
			fmt.Fprintln(books, time.Now().UnixMilli(), key, o.Of, o.Tag)
			if o.Fail {
				return 0, errors.New("down")
			}
			return 1, nil
		}, limits())}
		return nil
	}}.Main()
}
