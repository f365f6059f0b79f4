package actortest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

func TestErasedAccountFinishesItsDebitAndCanSettleAgain(t *testing.T) {
	const box, acme = actor.Key[freight.Shipment]("box"), actor.Key[freight.Account]("acme")
	w := actortest.New(t, freight.Shipments, freight.Accounts)
	closed, taken := true, map[string]int64{}
	w.Provide(freight.Payments.Provide(func(_ context.Context, key string, d freight.Debit) (freight.DebitReceipt, error) {
		if closed {
			return freight.DebitReceipt{}, errors.New("closed")
		}
		taken[key] = d.Cents
		return freight.DebitReceipt{Cents: d.Cents}, nil
	}, actor.Limits{}))
	owe := func(cents int64) {
		if err := errors.Join(second(actortest.Ask(w, box, freight.CustomsFee{Account: acme, Cents: cents})), actortest.Send(w, acme, freight.Settle{})); err != nil {
			t.Fatal(err)
		}
	}
	owe(500)
	actortest.Erase(w, acme)
	closed = false
	w.Advance(time.Minute)
	history := actortest.History(w, acme)
	for _, turn := range history {
		if !turn.Erased || turn.Body != "" {
			t.Errorf("the history has %+v", turn)
		}
	}
	if a := actortest.Read(w, acme); len(taken) != 1 || a.SettledCents != 0 || len(history) != 4 || history[3].Refusal != actortest.ErrSkipped {
		t.Fatalf("the bank has %v, the account is %+v, and its history %+v", taken, a, history)
	}
	if owe(70); len(taken) != 2 || actortest.Read(w, acme).SettledCents != 70 {
		t.Errorf("the bank has %v, and the account is %+v", taken, actortest.Read(w, acme))
	}
}

func second[T any](_ T, err error) error { return err }

type member struct{ Letters int }

type letter struct{ Fails, Writes, Leaves bool }

func (m letter) Apply(t *actor.Turn[member]) error {
	switch t.State.Letters++; {
	case m.Fails:
		panic("as told")
	case m.Writes:
		actor.Send(t, t.Key(), letter{Fails: true})
		actor.Send(t, t.Key(), letter{})
		t.SetTimer("remind", time.Hour, letter{})
	case m.Leaves:
		t.Erase()
	}
	return nil
}

func TestErasingHandlerDropsTimersAndParkedMail(t *testing.T) {
	const ann = actor.Key[member]("ann")
	w := actortest.New(t, actor.Define("member", actor.On[letter]("letter")))
	w.AllowParking()
	if err := errors.Join(actortest.Send(w, ann, letter{Writes: true}), actortest.Send(w, ann, letter{Leaves: true})); err != nil {
		t.Fatal(err)
	}
	w.Advance(2 * time.Hour)
	history := actortest.History(w, ann)
	if len(w.Parked()) > 0 || actortest.Read(w, ann).Letters != 1 || len(history) != 3 || !history[1].Erased || history[2].Erased {
		t.Errorf("only the letter behind the parked one must be left: %+v, with %d parked", history, len(w.Parked()))
	}
}
