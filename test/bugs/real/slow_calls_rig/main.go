//go:build ignore

// A cell that does what its message says. Some of that depends on the files in $FAULTS.
package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Cell struct {
	N    int
	Seen []string
	Pad  string
}

const (
	Items actor.Collection[Cell, string, string] = "items"
	Bank  actor.Service[Debit, Debit]            = "bank"
)

func faulty(name string) bool {
	if name == "" {
		return false
	}
	_, err := os.Stat(os.Getenv("FAULTS") + "/" + name)
	return err == nil
}

func ms(n int) time.Duration { return time.Duration(n) * time.Millisecond }

func noise(size int) string {
	b := make([]byte, size*3/4)
	rand.Read(b)
	return base64.StdEncoding.EncodeToString(b)
}

type Do struct {
	Text, Early, Panic, Hang, Exit, Refuse, Reply, Cancel, CancelCall string
	Ms, Fill, ReplyBytes, Items                                       int
	End, Erase, Beats                                                 bool
	Timers, Mail                                                      []Out
	Calls                                                             []Debit
}

// Out is a timer, mail, or with Ms a question.
type Out struct {
	To             string
	Ms, Every, Fan int
	Do             *Do
}
type Debit struct {
	Name, Data, Sequel, Slow string
	Bytes                    int
}

func (m Do) Apply(t *actor.Turn[Cell]) error {
	time.Sleep(ms(m.Ms))
	for faulty(m.Hang) {
		time.Sleep(ms(50))
	}
	if faulty(m.Exit) {
		fmt.Fprintln(os.Stderr, "planned exit")
		os.Exit(7)
	} else if faulty(m.Panic) {
		panic("planned")
	} else if faulty(m.Early) {
		return actor.NotYet("too early")
	} else if m.Refuse != "" {
		return errors.New(m.Refuse)
	}
	if t.State.N++; m.Beats {
		t.State.Seen = append(t.State.Seen, fmt.Sprint(m.Text, " ", t.Due().UnixMilli(), " ", t.Beats(), " ", t.Now().UnixMilli()))
	} else if m.Text != "" {
		t.State.Seen = append(t.State.Seen, m.Text)
	}
	if m.Fill > 0 {
		t.State.Pad = noise(m.Fill)
	}
	for i := range m.Items {
		Items.Put(t, fmt.Sprint(i), m.Text)
	}
	if m.Cancel != "" {
		t.CancelTimer(m.Cancel)
	}
	for _, o := range m.Timers {
		for i := range o.Fan {
			t.SetTimer(fmt.Sprint(o.To, i), ms(o.Ms+i*o.Every), *o.Do)
		}
		if o.Fan == 0 && o.Every > 0 {
			t.RepeatTimer(o.To, t.Now().Add(ms(o.Ms)), ms(o.Every), *o.Do)
		} else if o.Fan == 0 {
			t.SetTimer(o.To, ms(o.Ms), *o.Do)
		}
	}
	for _, o := range m.Mail {
		if o.Ms > 0 {
			actor.Ask(t, actor.Key[Cell](o.To), Question(*o.Do), ms(o.Ms), Answered{})
		} else {
			actor.Send(t, actor.Key[Cell](o.To), *o.Do)
		}
	}
	for _, d := range m.Calls {
		service := Bank
		if d.Bytes > 0 {
			d.Data, d.Sequel = noise(d.Bytes), noise(d.Bytes)
		}
		if d.Slow != "" {
			service = actor.Service[Debit, Debit](d.Slow)
		}
		actor.Call(t, service, Debit{Name: d.Name, Data: d.Data}, Paid{d.Name, d.Sequel}, actor.Named(d.Name), actor.Retry{LongestWait: time.Second})
	}
	if m.CancelCall != "" {
		actor.CancelCall(t, Bank, actor.Named(m.CancelCall))
	}
	if m.Erase {
		t.Erase()
	} else if m.End {
		t.End()
	}
	return nil
}

type Question Do
type Brief Do

func (m Brief) Apply(t *actor.Turn[Cell]) error { return Do(m).Apply(t) }
func (m Question) Answer(t *actor.Turn[Cell]) (string, error) {
	return m.Reply + noise(m.ReplyBytes), Do(m).Apply(t)
}

// Answered keeps the reply. Each of its runs, saved or not, is noted in the file "runs".
type Answered struct{}

func (Answered) Resume(t *actor.Turn[Cell], reply string, err error) error {
	text := fmt.Sprintf("a reply of %d bytes, error %v", len(reply), err)
	note("runs", t.Key(), text)
	t.State.Pad += reply
	return Do{Text: text}.Apply(t)
}

type Paid struct{ Name, Data string }

func (m Paid) Resume(t *actor.Turn[Cell], r Debit, err error) error {
	return Do{Text: fmt.Sprint(m.Name, " ", len(m.Data), " ", len(r.Data), " ", err)}.Apply(t)
}

func note(file string, words ...any) {
	if f, err := os.OpenFile(os.Getenv("FAULTS")+"/"+file, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
		fmt.Fprintln(f, append([]any{time.Now().UnixMilli()}, words...)...)
		f.Close()
	}
}

func bank(_ context.Context, key string, d Debit) (Debit, error) {
	if faulty("closed") {
		return Debit{}, errors.New("closed")
	}
	note("books", d.Name, key, len(d.Data))
	return d, nil
}

// slow takes 8 s for a large request, and no time for a small one.
func slow(_ context.Context, _ string, d Debit) (Debit, error) {
	if note("begun", d.Name); len(d.Data) > 50_000 {
		time.Sleep(8 * time.Second)
	}
	return Debit{Name: d.Name}, nil
}

func main() {
	cells := actor.Define("cell", actor.Holds(Items), actor.Feed[Cell](), actor.Index("n", 1, func(c Cell) (int64, bool) { return int64(c.N), true }),
		actor.On[Do]("do"), actor.On[Brief]("brief", actor.ForgetID), actor.OnQuestion[Question]("question"), actor.OnAnswer[Answered]("answered"), actor.OnAnswer[Paid]("paid"))
	if faulty("shorten") {
		cells = actor.With(cells, actor.ShortenRetention[Cell](10*time.Second), actor.KeepIDsAfterEnd[Cell](40*time.Second))
	}
	keelhaul.App{Types: []actor.Definition{cells}, Setup: func(n *keelhaul.Node) error {
		n.Services = []actor.Provider{Bank.Provide(bank, actor.Limits{})}
		for i := range 6 {
			n.Services = append(n.Services, actor.Service[Debit, Debit](fmt.Sprint("slow", i)).Provide(slow, actor.Limits{}))
		}
		return nil
	}}.Main()
}
