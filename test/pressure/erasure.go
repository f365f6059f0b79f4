package pressure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

var (
	payers = actor.Define("payer", actor.On[pay]("pay"), actor.On[book]("book"), actor.On[cancel]("cancel"), actor.On[leave]("leave"),
		actor.OnAnswer[paid]("paid"))
	registers = actor.Define("register", actor.On[ending]("ending"))
)

// A payer names its calls by a count, which each erasure begins again.
type payer struct {
	Debits int
	Open   map[string]bool
}

// The register keeps what the payers' sequels were given, out of the erasures' reach.
type register struct{ Endings []ending }

const theRegister actor.Key[register] = "register"

func (m ending) Apply(t *actor.Turn[register]) error {
	t.State.Endings = append(t.State.Endings, m)
	return nil
}

type (
	pay  struct{ Request request }
	paid struct{ Request request }
	// book makes a call that fails, and then waits for [bookingWaits] at least.
	book   struct{ Ticket string }
	cancel struct{ Ticket string }
	leave  struct{}
)

const bookingWaits = 7 * time.Second

func (m pay) Apply(t *actor.Turn[payer]) error {
	t.State.Debits++
	t.State.Open = with(t.State.Open, m.Request.Ticket, true)
	actor.Call(t, bank, m.Request, paid(m), actor.Named(fmt.Sprint("debit/", t.State.Debits)), actor.Retry{Attempts: mostAttempts})
	return nil
}

func (m paid) Resume(t *actor.Turn[payer], r receipt, err error) error {
	if errors.Is(err, actor.ErrNameUsed) && t.State.Open[m.Request.Ticket] {
		return pay(m).Apply(t)
	}
	actor.Send(t, theRegister, endingOf(t, t.State.Open, m.Request.Ticket, r, err))
	return nil
}

func (m book) Apply(t *actor.Turn[payer]) error {
	q := request{Ticket: m.Ticket, Fate: unreachable}
	t.State.Open = with(t.State.Open, m.Ticket, true)
	actor.Call(t, bank, q, paid{q}, actor.Named(m.Ticket), actor.Retry{FirstWait: 2 * bookingWaits, LongestWait: 2 * bookingWaits})
	return nil
}

func (m cancel) Apply(t *actor.Turn[payer]) error {
	actor.CancelCall(t, bank, actor.Named(m.Ticket))
	return nil
}

func (leave) Apply(t *actor.Turn[payer]) error {
	t.Erase()
	return nil
}

// EraseBesideCalls erases actors whose calls are pending, until ctx ends, and then judges the sequels.
func (l *Load) EraseBesideCalls(ctx context.Context) error {
	const workers = 3
	var owed [workers][]string // no erasure has come after these, so each must have its sequel
	err := l.repeat(ctx, workers, time.Second, func(ctx context.Context, worker int, id string) (err error) {
		key, open := actor.Key[payer](id), []string(nil)
		for step := 0; step < 8 && err == nil; step++ {
			switch ticket := fmt.Sprint("debit ", id, ".", step); l.rand.IntN(6) {
			case 0:
				open, err = nil, client.Erase(ctx, l.client, ticket, key)
			case 1:
				open, err = nil, client.Send(ctx, l.client, ticket, key, leave{})
			default:
				open = append(open, ticket)
				_, err = send(ctx, l, ticket, key, pay{request{Ticket: ticket, Takes: l.upTo(time.Second), Fate: fate(l.rand.IntN(int(fates)))}})
			}
			time.Sleep(l.upTo(1500 * time.Millisecond))
		}
		owed[worker] = append(owed[worker], open...)
		return err
	})
	if err != nil {
		return err
	}
	last, err := await(l, theRegister, func(r register) bool {
		return !slices.ContainsFunc(slices.Concat(owed[:]...), func(ticket string) bool {
			return !slices.ContainsFunc(r.Endings, func(e ending) bool { return e.Ticket == ticket })
		})
	})
	for _, e := range last.Endings {
		l.judgeEnding(e)
	}
	return err
}

// CancelCalls cancels calls between two attempts, until ctx ends, and then looks for any attempt after that.
func (l *Load) CancelCalls(ctx context.Context) error {
	const workers = 8
	var saved [workers]map[string]time.Time
	err := l.repeat(ctx, workers, 200*time.Millisecond, func(ctx context.Context, worker int, id string) error {
		ticket := "booking " + id
		key := actor.Key[payer](ticket)
		if _, err := send(ctx, l, "book", key, book{ticket}); err != nil {
			return err
		}
		time.Sleep(l.upTo(4 * time.Second))
		_, err := send(ctx, l, "cancel", key, cancel{ticket})
		if err == nil {
			saved[worker] = with(saved[worker], ticket, time.Now())
		}
		return err
	})
	for _, tickets := range saved {
		for ticket, at := range tickets {
			l.check(cancelled, !begunAfter(l.attemptsAt(ticket), at), "%s was cancelled by %v, and had the attempts %+v", ticket, at, l.attemptsAt(ticket))
		}
	}
	return err
}

// begunAfter reports whether an attempt was surely begun after some time. To arrive after it is no proof, since
// a pause may have caught the attempt on its way. But its node may also have had to wait until then.
func begunAfter(attempts []attempt, t time.Time) bool {
	due := map[string]time.Time{}
	for _, a := range attempts {
		if due[a.node].After(t) && !a.at.Before(due[a.node]) {
			return true
		}
		due[a.node] = a.at.Add(bookingWaits)
	}
	return false
}
