package memcluster_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type lender struct{ Instalments int }

// lend collects three instalments, a minute apart, from a minute after its turn.
type lend struct{}

func (lend) Apply(t *actor.Turn[lender]) error {
	t.RepeatTimer("instalment", t.Now().Add(time.Minute), time.Minute, instalment{})
	return nil
}

type instalment struct{}

func (instalment) Apply(t *actor.Turn[lender]) error {
	if t.State.Instalments++; t.State.Instalments == 3 {
		t.CancelTimer("instalment")
	}
	actor.Call(t, bank, 1, collected{})
	return nil
}

// collectAll goes through its debts in no fixed order, as a range over a map does.
type collectAll struct{}

var backwards atomic.Bool

func (collectAll) Apply(t *actor.Turn[lender]) error {
	debts := []int{10, 20}
	if backwards.Load() {
		slices.Reverse(debts)
	}
	for _, cents := range debts {
		actor.Send(t, actor.Key[lender]("collector"), collectDebt{Cents: cents})
		actor.Ask(t, actor.Key[lender]("manager"), mayCollect{}, time.Minute, collectNow{10 * cents})
	}
	return nil
}

type collectDebt struct {
	Cents int
	For   string
}

func (m collectDebt) Apply(t *actor.Turn[lender]) error {
	actor.Call(t, bank, m.Cents, collected{})
	return nil
}

type mayCollect struct{}

func (mayCollect) Answer(*actor.Turn[lender]) (struct{}, error) { return struct{}{}, nil }

type collectNow struct{ Cents int }

func (m collectNow) Resume(t *actor.Turn[lender], _ struct{}, _ error) error {
	actor.Call(t, bank, m.Cents, collected{})
	return nil
}

type collected struct{}

func (collected) Resume(*actor.Turn[lender], struct{}, error) error { return nil }

var lenders = []actor.Definition{actor.Define("lender", actor.On[lend]("lend"), actor.On[instalment]("instalment"),
	actor.On[collectAll]("collect_all"), actor.On[collectDebt]("collect"), actor.OnQuestion[mayCollect]("may_collect"),
	actor.OnAnswer[collectNow]("collect_now"), actor.OnAnswer[collected]("collected"))}

// After a restore, a message that comes again makes its calls under their old keys, although it comes
// at another time or sends in another order. Another message does not, although it has the same id.
func TestBugCallKeysDrift(t *testing.T) {
	memcluster.Run(t, lenders, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}))
		pay := func(what, message, id, body string, wait time.Duration, want int) {
			t.Helper()
			before := b.total()
			b.send("lender/a/"+message, id, body)
			if time.Sleep(wait); b.total()-before != want {
				t.Errorf("for %s the bank has taken %d, and not %d", what, b.total()-before, want)
			}
		}
		store := b.backUp()
		backwards.Store(false)
		pay("three instalments", "lend", "1", "{}", 3*time.Minute, 3)
		pay("two debts", "collect_all", "2", "{}", 0, 330)
		pay("a debt", "collect", "3", `{"Cents": 1000, "For": "rent"}`, 0, 1000)
		pay("another", "collect", "4", `{"Cents": 1000, "For": "rent"}`, 0, 1000)

		b.startOver(store)
		backwards.Store(true)
		pay("the same instalments", "lend", "1", "{}", 3*time.Minute, 0)
		pay("the same debts in another order", "collect_all", "2", "{}", 0, 0)
		pay("the same debt, spaced otherwise", "collect", "3", `{"Cents":1000,"For":"rent"}`, 0, 0)
		pay("another debt under a lost id", "collect", "4", `{"Cents": 1000, "For": "fuel"}`, 0, 1000)
	})
}
