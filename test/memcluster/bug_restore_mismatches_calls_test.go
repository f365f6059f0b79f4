package memcluster_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type landlord struct{ Excused bool }

// let collects a rent for each minute from now on.
type let struct{}

func (let) Apply(t *actor.Turn[landlord]) error {
	t.RepeatTimer("rent", t.Now().Add(time.Minute), time.Minute, rent{Cents: 1})
	return nil
}

type rent struct {
	Receipt uint64
	Cents   int
}

func (m rent) Apply(t *actor.Turn[landlord]) error {
	actor.Call(t, bank, m.Cents, rentPaid{})
	return nil
}

type rentPaid struct{}

func (rentPaid) Resume(*actor.Turn[landlord], struct{}, error) error { return nil }

// dun has two rents collected, but the smaller only if it has not been excused. With Random, their receipts' numbers differ from run to run.
type dun struct{ Random bool }

func (m dun) Apply(t *actor.Turn[landlord]) error {
	first, second := rent{Receipt: 1, Cents: 10}, rent{Receipt: 2, Cents: 20}
	if m.Random && otherReceipts.Load() {
		first.Receipt = 3
	}
	if !t.State.Excused {
		actor.Send(t, actor.Key[landlord]("agent"), first)
	}
	actor.Send(t, actor.Key[landlord]("agent"), second)
	return nil
}

var otherReceipts atomic.Bool

type excuse struct{}

func (excuse) Apply(t *actor.Turn[landlord]) error {
	t.State.Excused = true
	return nil
}

// dunAlike has equal rents collected, each by way of so many agents, and two equal calls whose sequels pay.
type dunAlike struct{ Hops int }

func (m dunAlike) Apply(t *actor.Turn[landlord]) error {
	for i, cents := range []int{10, 10, 20} {
		if i > 0 || !t.State.Excused {
			actor.Send(t, actor.Key[landlord]("agent"), passRent{receipt(i), cents, m.Hops})
		}
	}
	return nil
}

func receipt(i int) int {
	if otherReceipts.Load() {
		return 9 - i
	}
	return i
}

type passRent struct{ Receipt, Cents, Hops int }

func (m passRent) Apply(t *actor.Turn[landlord]) error {
	if m.Hops--; m.Hops >= 0 {
		actor.Send(t, t.Key()+"'s agent", m)
		return nil
	}
	for i := range 2 {
		actor.Call(t, bank, 0, rentQuoted{receipt(i), m.Cents * (1 + 99*i)})
	}
	return nil
}

type rentQuoted struct{ Receipt, Cents int }

func (m rentQuoted) Resume(t *actor.Turn[landlord], _ struct{}, _ error) error {
	actor.Call(t, bank, m.Cents, rentPaid{})
	return nil
}

// rentStory checks what the bank has taken by the end of a story.
func rentStory(t *testing.T, name string, want int, tell func(b *books)) {
	types := append([]actor.Definition{actor.Define("landlord", actor.On[let]("let"), actor.On[rent]("rent"),
		actor.On[dun]("dun"), actor.On[excuse]("excuse"), actor.OnAnswer[rentPaid]("paid"),
		actor.On[dunAlike]("dun_alike"), actor.On[passRent]("pass"), actor.OnAnswer[rentQuoted]("quoted"))}, lenders...)
	t.Run(name, func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
			b := &books{Cluster: c, t: t}
			b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}))
			if tell(b); b.total() != want {
				t.Errorf("the bank was to take %d, and has taken %d", want, b.total())
			}
		})
	})
}

// After a restore, a call with the same request as an old one must have that one's key if it is for the same thing, and otherwise not.
func TestBugRestoreMismatchesCalls(t *testing.T) {
	story := func(name string, want int, tell func(b *books)) { rentStory(t, name, want, tell) }
	story("a restored timer that counts its beats pays again", 3, func(b *books) {
		b.send("lender/a/lend", "1", "{}")
		store := b.backUp()
		time.Sleep(3 * time.Minute)
		b.startOver(store)
		time.Sleep(3 * time.Minute)
	})
	story("one message of two is left out", 30, func(b *books) {
		store := b.backUp()
		b.send("landlord/a/dun", "1", "{}")
		b.send("landlord/a/excuse", "2", "{}")
		b.startOver(store)
		b.send("landlord/a/excuse", "2", "{}")
		b.send("landlord/a/dun", "1", "{}")
	})
	story("bodies sort otherwise", 30, func(b *books) {
		store := b.backUp()
		otherReceipts.Store(false)
		b.send("landlord/a/dun", "1", `{"Random": true}`)
		b.startOver(store)
		otherReceipts.Store(true)
		b.send("landlord/a/dun", "1", `{"Random": true}`)
	})
	story("equal calls of siblings are each paid, once", 4040, func(b *books) {
		store := b.backUp()
		otherReceipts.Store(false)
		b.send("landlord/a/excuse", "2", "{}")
		b.send("landlord/a/dun_alike", "1", `{"Hops": 2}`)
		b.startOver(store)
		otherReceipts.Store(true)
		b.send("landlord/a/dun_alike", "1", `{"Hops": 2}`)
	})
}
