package badrelease_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// The test program doubles as a freight company's, for real processes. A copy whose name ends so is its bad release,
// which charges tenfold, and refuses one valid code and one account's charges.
var isBadRelease = strings.HasSuffix(os.Args[0], "-bad")

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		os.Exit(m.Run())
	}
	flags := new(flag.FlagSet)
	url := flags.String("payments-url", "", "the bank's `URL`")
	keelhaul.App{
		Types: []actor.Definition{
			actor.Define("shipment", actor.On[carrierEvent]("carrier_event"), actor.On[customsFee]("customs_fee"), actor.On[correction]("correct")),
			actor.Define("account", actor.On[entry]("entry", actor.Internal), actor.On[settle]("settle"), actor.OnAnswer[debited]("debited")),
		},
		Flags: flags,
		Setup: func(n *keelhaul.Node) error {
			n.Services = []actor.Provider{payments.Provide(debitAt(*url), actor.Limits{PerSecond: bankRate})}
			return nil
		},
	}.Main()
}

type shipment struct{ Events, Fees int }

type carrierEvent struct{ Code string }

func (m carrierEvent) Apply(t *actor.Turn[shipment]) error {
	if m.Code == "JUNK" || m.Code == "LOAD" && isBadRelease {
		return errors.New("unknown code")
	}
	t.State.Events++
	return nil
}

type customsFee struct {
	Account string `json:"account"`
	Cents   int    `json:"cents"`
}

func (m customsFee) Apply(t *actor.Turn[shipment]) error {
	if isBadRelease {
		m.Cents *= 10
	}
	return correction(m).Apply(t)
}

// correction is the repair handler.
type correction customsFee

func (m correction) Apply(t *actor.Turn[shipment]) error {
	t.State.Fees += m.Cents
	actor.Send(t, actor.Key[account](m.Account), entry{m.Cents})
	return nil
}

// account has one debit at a time, of whatever is open, and books what the bank says that it took.
type account struct {
	Charged, Paid, Debits int
	Debiting              bool
}

type entry struct{ Cents int }

func (m entry) Apply(t *actor.Turn[account]) error {
	if isBadRelease && t.Key() == "a0" {
		return errors.New("unknown account")
	}
	t.State.Charged += m.Cents
	return settle{}.Apply(t)
}

type settle struct{}

func (settle) Apply(t *actor.Turn[account]) error {
	if a := &t.State; !a.Debiting && a.Charged != a.Paid {
		a.Debiting = true
		request := customsFee{string(t.Key()), a.Charged - a.Paid}
		actor.Call(t, payments, request, debited{}, actor.Named(fmt.Sprint("debit/", a.Debits)))
	}
	return nil
}

type debited struct{}

func (debited) Resume(t *actor.Turn[account], cents int, err error) error {
	t.State.Debiting = false
	if _, refused := errors.AsType[*actor.Refusal](err); refused { // which uses its name up
		t.State.Debits++
		return nil
	} else if err != nil { // it was skipped. The next has its name, so the bank says whether it had acted.
		return nil
	}
	t.State.Paid, t.State.Debits = t.State.Paid+cents, t.State.Debits+1
	return settle{}.Apply(t)
}

const payments actor.Service[customsFee, int] = "payments"

const bankRate = 40

func debitAt(url string) func(context.Context, string, customsFee) (int, error) {
	return func(ctx context.Context, key string, debit customsFee) (cents int, _ error) {
		body, _ := json.Marshal(debit)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			return 0, err
		}
		request.Header.Set("Idempotency-Key", key)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&cents)
		return cents, err
	}
}
