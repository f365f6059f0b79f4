//go:build ignore

// A freight company's billing: shipments take fees, accounts close their month into invoices, and invoices are debited or paid by a webhook.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

var (
	flags    = new(flag.FlagSet)
	payments = flags.String("payments-url", "http://127.0.0.1:9000", "the payment provider")
	vat      = flags.Int64("vat-percent", 0, "the tax on each invoice")
	warmUp   = flags.Duration("warm-up", 0, "how long the tariffs take to load")
	attempts = flags.Int("attempts", 0, "of each debit")
	rate     = flags.Int("debits-per-second", 0, "that the provider allows")
	deadline = flags.Duration("deadline", time.Hour, "of each debit")
)

type Shipment struct {
	Account actor.Key[Account] `json:"account"`
	Status  string             `json:"status"`
	Fees    int                `json:"fees"`
	Days    int                `json:"days"`
	Papers  string             `json:"papers,omitempty"`
}

// Quote is good for three seconds. Its reply is how far t.Now was behind the clock, in milliseconds.
type Quote struct{}

func (Quote) Answer(t *actor.Turn[Shipment]) (int64, error) {
	t.State.Status = "quoted"
	t.SetTimer("lapse", 3*time.Second, Clear{})
	return time.Since(t.Now()).Milliseconds(), nil
}

// File keeps a shipment's papers.
type File struct {
	Papers string `json:"papers"`
}

func (m File) Apply(t *actor.Turn[Shipment]) error {
	t.State.Papers = m.Papers
	return nil
}

type Open struct {
	Account actor.Key[Account] `json:"account"`
}

func (m Open) Apply(t *actor.Turn[Shipment]) error {
	if t.State.Status != "" {
		return errors.New("already open")
	}
	t.State.Account, t.State.Status = m.Account, "moving"
	return nil
}

type Fee struct {
	Ref   string `json:"ref"`
	Cents int64  `json:"cents"`
}

func (m Fee) Answer(t *actor.Turn[Shipment]) (int, error) {
	if t.State.Status == "" {
		return 0, actor.NotYet("not open")
	}
	t.State.Fees++
	actor.Send(t, t.State.Account, charge(string(t.Key())+"/"+m.Ref, m.Cents))
	return t.State.Fees, nil
}

// Hold starts the storage fees.
type Hold struct {
	EveryMs int `json:"every_ms"`
}

func (m Hold) Apply(t *actor.Turn[Shipment]) error {
	t.State.Status = "held"
	every := time.Duration(m.EveryMs) * time.Millisecond
	t.RepeatTimer("storage", t.Now().Add(every), every, Day{})
	return nil
}

type Day struct{}

func (Day) Apply(t *actor.Turn[Shipment]) error {
	for range t.Beats() {
		t.State.Days++
		actor.Send(t, t.State.Account, charge(fmt.Sprint(t.Key(), "/day/", t.State.Days), 7))
	}
	return nil
}

type Clear struct{}

func (Clear) Apply(t *actor.Turn[Shipment]) error {
	t.State.Status = "moving"
	t.CancelTimer("storage")
	return nil
}

// Bad has the mistakes that a program can have.
type Bad struct {
	How   string `json:"how"`
	Later bool   `json:"later"`
	Card  string `json:"card"`
}

func deep(n int) int { return deep(n+1) + 1 }

func (m Bad) Apply(t *actor.Turn[Shipment]) error {
	if m.Later {
		t.SetTimer("bad", 0, Bad{How: m.How})
		return nil
	}
	switch {
	case m.How == "overflow":
		deep(0)
	case m.How == "fatal":
		log.Fatal("no tariff")
	case m.How == "slow":
		time.Sleep(3 * time.Second)
	case m.How == "hang":
		select {}
	case m.How == "spin":
		for {
		}
	case m.How == "panic":
		panic("no tariff")
	case m.How == "goroutine":
		fmt.Fprint(os.Stderr, "checking a card... ")
		go func() { panic("no such card: " + m.Card) }()
		time.Sleep(time.Second)
	}
	return nil
}

const Lines actor.Collection[Account, string, int64] = "lines"

type Close struct {
	Month string `json:"month"`
}

func (m Close) Apply(t *actor.Turn[Account]) error {
	var cents int64
	for ref, c := range Lines.Scan(t, "", actor.MaxScan) {
		cents += c
		Lines.Delete(t, ref)
	}
	if cents > 0 {
		t.State.Invoiced += cents
		t.State.Invoices++
		actor.Send(t, actor.Key[Invoice](fmt.Sprint(t.Key(), ".", t.State.Invoices)), Issue{Cents: cents})
	}
	if Lines.Len(t) > 0 {
		actor.Send(t, t.Key(), m)
	}
	return nil
}

type Invoice struct {
	Cents   int64     `json:"cents"`
	Status  string    `json:"status"`
	Problem string    `json:"problem,omitempty"`
	Due     time.Time `json:"due,omitzero"`
	Paid    int64     `json:"paid"`
}

type Issue struct {
	Cents int64 `json:"cents"`
}

type Debit struct {
	Invoice string `json:"invoice"`
	Cents   int64  `json:"cents"`
}

type Receipt struct {
	Cents int64 `json:"cents"`
}

const Payments actor.Service[Debit, Receipt] = "payments"

func (m Issue) Apply(t *actor.Turn[Invoice]) error {
	if t.State.Status != "" {
		return errors.New("already issued")
	}
	t.State = Invoice{Cents: m.Cents + m.Cents**vat/100, Status: "debiting", Due: t.Now().AddDate(0, 0, 30)}
	t.SetTimerAt("overdue", t.State.Due, Overdue{})
	actor.Call(t, Payments, Debit{string(t.Key()), t.State.Cents}, Debited{}, actor.Named("debit"), actor.Deadline(*deadline), actor.Retry{Attempts: *attempts})
	return nil
}

// Withdraw cancels an invoice's debit.
type Withdraw struct{}

func (Withdraw) Apply(t *actor.Turn[Invoice]) error {
	actor.CancelCall(t, Payments, actor.Named("debit"))
	return nil
}

type Debited struct{}

func (Debited) Resume(t *actor.Turn[Invoice], r Receipt, err error) error {
	if none, ok := errors.AsType[*actor.Unanswered](err); ok {
		t.State.Status, t.State.Problem = "unknown", fmt.Sprint(none.Cause, "; may have acted: ", none.MayHaveActed, "; ", none.LastError)
	} else if err != nil {
		t.State.Status, t.State.Problem = "open", err.Error()
	} else {
		t.State.Status, t.State.Paid = "paid", t.State.Paid+r.Cents
		t.CancelTimer("overdue")
	}
	return nil
}

type Overdue struct{}

func (Overdue) Apply(t *actor.Turn[Invoice]) error {
	t.State.Status = "overdue"
	return nil
}

// Transfer is the bank's webhook.
type Transfer struct {
	Data struct {
		Cents int64 `json:"cents"`
	} `json:"data"`
}

func (m Transfer) Apply(t *actor.Turn[Invoice]) error {
	if t.State.Status == "" {
		return actor.NotYet("no such invoice")
	}
	if t.State.Paid += m.Data.Cents; t.State.Paid >= t.State.Cents {
		t.State.Status = "paid"
		t.CancelTimer("overdue")
	}
	return nil
}

func debit(ctx context.Context, key string, d Debit) (r Receipt, err error) {
	if strings.HasPrefix(d.Invoice, "fatal") {
		time.Sleep(50 * time.Millisecond)
		log.Fatal("no mandate")
	}
	body, _ := json.Marshal(d)
	q, _ := http.NewRequestWithContext(ctx, "POST", *payments, bytes.NewReader(body))
	q.Header.Set("Idempotency-Key", key)
	a, err := http.DefaultClient.Do(q)
	if err != nil {
		return r, err
	}
	defer a.Body.Close()
	if a.StatusCode == 402 {
		return r, &actor.Refusal{Reason: "declined"}
	} else if a.StatusCode != 200 {
		return r, errors.New(a.Status)
	}
	return r, json.NewDecoder(a.Body).Decode(&r)
}

var (
	Shipments = actor.Define("shipment",
		actor.Index("status", 1, func(s Shipment) (string, bool) { return s.Status, true }),
		actor.On[Open]("open"), actor.OnQuestion[Fee]("fee"), actor.On[Hold]("hold"), actor.On[Clear]("clear"),
		actor.On[Day]("day", actor.Internal), actor.On[Bad]("bad"), actor.On[File]("file"), actor.OnQuestion[Quote]("quote"))
	Invoices = actor.Define("invoice",
		actor.Index("status", 1, func(i Invoice) (string, bool) { return i.Status, true }),
		actor.Index("due", 1, func(i Invoice) (time.Time, bool) { return i.Due, i.Status != "paid" }),
		actor.On[Issue]("issue"), actor.On[Withdraw]("withdraw"), actor.OnAnswer[Debited]("debited"), actor.On[Overdue]("overdue", actor.Internal),
		actor.On[Transfer]("transfer", actor.IgnoreUnknown, actor.IDFrom("/id"), actor.KeyFrom("/data/invoice")))
)

func main() {
	keelhaul.App{Types: []actor.Definition{Shipments, Accounts, Invoices}, Flags: flags, Setup: func(n *keelhaul.Node) error {
		time.Sleep(*warmUp)
		n.Services = []actor.Provider{Payments.Provide(debit, actor.Limits{PerSecond: *rate})}
		return nil
	}}.Main()
}
