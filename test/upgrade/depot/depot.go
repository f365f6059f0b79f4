// Package depot is a program that leaves every kind of stored thing behind. It is built
// on each release as well as on today's code, so it uses only what the first release had.
package depot

import (
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Box is charged fees.
type Box struct {
	Fees, Ticks, Rung, Paid int
	Label                   Label
	Charged                 int // by other boxes
	Jammed                  []int
}

// Label has values of several kinds.
type Label struct {
	Text    string
	Bytes   []byte
	At      time.Time
	Weight  *float64
	Missing *int
	Stops   map[string][]int
}

// Receipts has an item for each fee.
const Receipts actor.Collection[Box, string, Label] = "receipts"

// Bank is called once for each box.
const Bank actor.Service[Order, int] = "bank"

// Order is what the bank is asked.
type Order struct{ Box string }

// Types are the program's.
var Types = []actor.Definition{actor.Define("box", actor.Holds(Receipts),
	actor.OnQuestion[Fee]("fee"), actor.On[Open]("open"), actor.On[Pay]("pay"), actor.On[Charge]("charge"),
	actor.On[Jam]("jam"), actor.On[Tick]("tick"), actor.On[Ring]("ring"), actor.OnAnswer[Paid]("paid"),
)}

// Broken makes two handlers fail, so that their messages are parked.
var Broken bool

// Provide makes a bank of a function.
func Provide(pay func(ctx context.Context, key, box string) error) []actor.Provider {
	return []actor.Provider{Bank.Provide(func(ctx context.Context, key string, o Order) (int, error) {
		return 7, pay(ctx, key, o.Box)
	}, actor.Limits{})}
}

// Fee is counted, kept as an item, and charged to another box. The reply is the count.
type Fee struct {
	Name  string
	To    actor.Key[Box]
	Label Label
}

func (m Fee) Answer(t *actor.Turn[Box]) (int, error) {
	if m.Name == "" {
		return 0, errors.New("a fee needs a name")
	}
	t.State.Fees++
	t.State.Label = m.Label
	Receipts.Put(t, m.Name, m.Label)
	actor.Send(t, m.To, Charge{})
	return t.State.Fees, nil
}

// Charge is counted.
type Charge struct{}

func (Charge) Apply(t *actor.Turn[Box]) error {
	t.State.Charged++
	return nil
}

// Open sets three timers, and sends two pieces of mail that a broken program cannot take.
type Open struct{ Jam actor.Key[Box] }

func (m Open) Apply(t *actor.Turn[Box]) error {
	t.RepeatTimer("tick", t.Now(), 2*time.Second, Tick{})
	t.SetTimer("ring", 0, Ring{})
	t.SetTimer("later", 1000*time.Hour, Ring{})
	actor.Send(t, m.Jam, Jam{1})
	actor.Send(t, m.Jam, Jam{2})
	return nil
}

// Jam is noted in order.
type Jam struct{ Number int }

func (m Jam) Apply(t *actor.Turn[Box]) error {
	if Broken {
		panic("not mended yet")
	}
	t.State.Jammed = append(t.State.Jammed, m.Number)
	return nil
}

// Tick is counted.
type Tick struct{}

func (Tick) Apply(t *actor.Turn[Box]) error {
	t.State.Ticks++
	return nil
}

// Ring is counted.
type Ring struct{}

func (Ring) Apply(t *actor.Turn[Box]) error {
	if Broken {
		panic("not mended yet")
	}
	t.State.Rung++
	return nil
}

// Pay calls the bank.
type Pay struct{}

func (Pay) Apply(t *actor.Turn[Box]) error {
	actor.Call(t, Bank, Order{string(t.Key())}, Paid{Times: 3})
	return nil
}

// Paid is the sequel of that call.
type Paid struct{ Times int }

func (m Paid) Resume(t *actor.Turn[Box], reply int, err error) error {
	t.State.Paid += m.Times * reply
	return err
}
