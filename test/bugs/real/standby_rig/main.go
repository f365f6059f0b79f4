//go:build ignore

// Cells do what a message's fields say, and count all of it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

const (
	Log  actor.Collection[Cell, string, Entry] = "log"
	Bank actor.Service[string, string]         = "bank"
)

type Entry struct {
	Times int    `json:"times"`
	Pad   string `json:"pad,omitempty"`
}

type Cell struct {
	Tag    string         `json:"tag,omitempty"`
	Counts map[string]int `json:"counts,omitempty"`
}

type Op struct {
	Note    string `json:"note,omitempty"`
	Pad     string `json:"pad,omitempty"`
	Tag     string `json:"tag,omitempty"`
	Count   string `json:"count,omitempty"`
	To      string `json:"to,omitempty"`
	Mail    []Op   `json:"mail,omitempty"`
	Ask     *Op    `json:"ask,omitempty"`
	Call    string `json:"call,omitempty"`
	Name    string `json:"name,omitempty"`  // of the call
	Dated   bool   `json:"dated,omitempty"` // its request has the turn's time
	Cancel  string `json:"cancel,omitempty"`
	Timer   string `json:"timer,omitempty"`
	Every   bool   `json:"every,omitempty"`
	Stop    string `json:"stop,omitempty"`
	Ms      int    `json:"ms,omitempty"`
	Then    *Op    `json:"then,omitempty"` // for the timer or the sequel
	End     bool   `json:"end,omitempty"`
	Erase   bool   `json:"erase,omitempty"`
	Refuse  bool   `json:"refuse,omitempty"`
	PanicIf string `json:"panic_if,omitempty"` // this file exists, which stands for a bug that a deploy mends
}

func count(t *actor.Turn[Cell], what string) {
	if t.State.Counts == nil {
		t.State.Counts = map[string]int{}
	}
	t.State.Counts[what]++
}

func (m Op) Answer(t *actor.Turn[Cell]) (string, error) {
	if m.PanicIf != "" {
		if _, err := os.Stat(m.PanicIf); err == nil {
			panic("a bug")
		}
	}
	if m.Refuse {
		return "", errors.New("refused: " + m.Note)
	}
	if m.Note != "" {
		old, _ := Log.Get(t, m.Note)
		Log.Put(t, m.Note, Entry{old.Times + 1, m.Pad})
		count(t, "notes")
	}
	if m.Tag != "" {
		t.State.Tag = m.Tag
	}
	if m.Count != "" {
		count(t, m.Count)
	}
	var then Op
	if m.Then != nil {
		then = *m.Then
	}
	to, after := actor.Key[Cell](m.To), time.Duration(m.Ms)*time.Millisecond
	for _, mail := range m.Mail {
		actor.Send(t, to, Mail{mail})
	}
	if m.Ask != nil {
		actor.Ask(t, to, *m.Ask, after, Resumed{then})
	}
	if m.Call != "" {
		var options []actor.CallOption
		if m.Name != "" {
			options = append(options, actor.Named(m.Name))
		}
		if after > 0 {
			options = append(options, actor.Deadline(after))
		}
		if m.Dated {
			m.Call += fmt.Sprint("@", t.Now().UnixMilli())
		}
		actor.Call(t, Bank, m.Call, Resumed{then}, options...)
	}
	if m.Cancel != "" {
		actor.CancelCall(t, Bank, actor.Named(m.Cancel))
	}
	if m.Timer != "" && m.Every {
		t.RepeatTimer(m.Timer, t.Now().Add(after), after, Beat{then})
	} else if m.Timer != "" {
		t.SetTimer(m.Timer, after, Mail{then})
	}
	if m.Stop != "" {
		t.CancelTimer(m.Stop)
	}
	if m.Erase {
		t.Erase()
	} else if m.End {
		t.End()
	}
	return m.Note, nil
}

type Mail struct{ Op Op }

func (m Mail) Apply(t *actor.Turn[Cell]) error {
	_, err := m.Op.Answer(t)
	return err
}

type Beat struct{ Op Op }

func (m Beat) Apply(t *actor.Turn[Cell]) error {
	for range t.Beats() {
		if _, err := m.Op.Answer(t); err != nil {
			return err
		}
	}
	return nil
}

// Brief is an Op whose id expires.
type Brief struct{ Op Op }

func (m Brief) Answer(t *actor.Turn[Cell]) (string, error) { return m.Op.Answer(t) }

type Resumed struct{ Op Op }

func (m Resumed) Resume(t *actor.Turn[Cell], _ string, err error) error {
	if err != nil {
		count(t, "error: "+err.Error())
	}
	_, err = m.Op.Answer(t)
	return err
}

func main() {
	keelhaul.App{
		Types: []actor.Definition{actor.Define("cell",
			actor.Feed[Cell](), actor.Holds(Log),
			actor.Index("tag", 1, func(c Cell) (string, bool) { return c.Tag, c.Tag != "" }),
			actor.OnQuestion[Op]("op"), actor.OnQuestion[Brief]("brief", actor.ForgetID),
			actor.On[Mail]("mail", actor.Internal), actor.On[Beat]("beat", actor.Internal), actor.OnAnswer[Resumed]("resumed"),
		)},
		Setup: func(n *keelhaul.Node) error {
			bank := os.Getenv("BANK")
			books, err := os.OpenFile(bank, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
			n.Services = []actor.Provider{Bank.Provide(func(_ context.Context, key, request string) (string, error) {
				if _, err := os.Stat(bank + ".closed"); err == nil {
					return "", errors.New("closed")
				}
				_, err := fmt.Fprintln(books, key, request)
				return request, err
			}, actor.Limits{})}
			return err
		},
	}.Main()
}
