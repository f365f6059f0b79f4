package actor_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

// Desk is a library's front desk. It fetches books, and texts readers.
type Desk struct{ Log []string }

var Desks = actor.Define("desk",
	actor.On[Fetch]("fetch"),
	actor.OnAnswer[Fetched]("fetched"),
	actor.On[Remind]("remind"),
	actor.OnAnswer[Reminded]("reminded"),
	actor.On[Open]("open"),
	actor.On[Dust]("dust", actor.Internal),
)

type Fetch struct{ Book actor.Key[Book] }

func (m Fetch) Apply(t *actor.Turn[Desk]) error {
	actor.Ask(t, m.Book, Borrow{By: "ada"}, time.Minute, Fetched(m))
	return nil
}

// Fetched is a sequel. Its field says which book the answer is about.
type Fetched struct{ Book actor.Key[Book] }

func (m Fetched) Resume(t *actor.Turn[Desk], due time.Time, err error) error {
	outcome := "due on " + due.Format("2 January")
	if err != nil {
		outcome = err.Error()
	}
	t.State.Log = append(t.State.Log, fmt.Sprint(m.Book, ": ", outcome))
	return nil
}

func ExampleAsk() {
	w, desk := actortest.New(exampleT{}, Desks, Books), actor.Key[Desk]("front")
	actortest.Send(w, desk, Fetch{"emma"})
	actortest.Send(w, desk, Fetch{"emma"})

	deliver := actortest.Delay(w, actor.Key[Book]("ulysses"))
	actortest.Send(w, desk, Fetch{"ulysses"})
	w.Advance(time.Hour)
	deliver()

	for _, line := range actortest.Read(w, desk).Log {
		fmt.Println(line)
	}
	// Output:
	// emma: due on 15 January
	// emma: already lent
	// ulysses: no answer came in time
}

// Texts sends a text message, and gives its price in cents.
const Texts actor.Service[string, int] = "texts"

type Remind struct{}

func (Remind) Apply(t *actor.Turn[Desk]) error {
	actor.Call(t, Texts, "Emma is overdue", Reminded{}, actor.Named("overdue/emma"))
	return nil
}

type Reminded struct{}

func (Reminded) Resume(t *actor.Turn[Desk], cents int, err error) error {
	t.State.Log = append(t.State.Log, fmt.Sprint("texted for ", cents, " cents; error: ", err))
	return nil
}

// The network sends the text and then loses its answer. The key saves the reader a second one.
func ExampleCall() {
	sent := map[string]bool{}
	w, desk := actortest.New(exampleT{}, Desks), actor.Key[Desk]("front")
	w.Provide(Texts.Provide(func(_ context.Context, key, text string) (int, error) {
		if sent[key] {
			return 4, nil
		}
		sent[key] = true
		fmt.Println("beep:", text)
		return 0, errors.New("connection reset")
	}, actor.Limits{}))

	actortest.Send(w, desk, Remind{})
	w.Advance(time.Second)
	fmt.Println(actortest.Read(w, desk).Log)
	// Output:
	// beep: Emma is overdue
	// [texted for 4 cents; error: <nil>]
}

type Open struct{}

func (Open) Apply(t *actor.Turn[Desk]) error {
	t.RepeatTimer("dust", t.Now().Add(9*time.Hour), 24*time.Hour, Dust{})
	return nil
}

type Dust struct{}

func (Dust) Apply(t *actor.Turn[Desk]) error {
	t.State.Log = append(t.State.Log, t.Now().Format("Mon 15:04"))
	return nil
}

func ExampleTurn_RepeatTimer() {
	w, desk := actortest.New(exampleT{}, Desks), actor.Key[Desk]("front")
	actortest.Send(w, desk, Open{})
	w.Advance(72 * time.Hour)
	fmt.Println(actortest.Read(w, desk).Log)
	// Output: [Sat 09:00 Sun 09:00 Mon 09:00]
}

// A release forgets to register a fine. The timer that sends it is parked until the next.
func Example_parked() {
	w := actortest.New(exampleT{}, Books, Readers)
	w.AllowParking()
	book, ada := actor.Key[Book]("emma"), actor.Key[Reader]("ada")
	actortest.Ask(w, book, Borrow{By: ada})

	w.Deploy(Books, actor.Define[Reader]("reader"))
	w.Advance(16 * 24 * time.Hour)
	for _, p := range w.Parked() {
		fmt.Println("parked:", p.Message, "to", p.To)
	}

	w.Deploy(Books, Readers)
	fmt.Println(len(w.Parked()), "parked; ada owes", actortest.Read(w, ada).FineCents)
	// Output:
	// parked: overdue to book/emma
	// 0 parked; ada owes 25
}
