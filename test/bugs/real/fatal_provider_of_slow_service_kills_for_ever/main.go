//go:build ignore

// An account pays through a service. The provider passes its context on, builds its request from
// its arguments alone, and calls log.Fatal if it cannot read the answer.
package main

import (
	"context"
	"encoding/json"
	"log"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

const Payments actor.Service[int, string] = "payments"

type Account struct{ Receipt string }
type Look struct{}
type Pay struct{ AfterMs int }
type Paid struct{}

func (Look) Apply(t *actor.Turn[Account]) error { return nil }

func (m Pay) Apply(t *actor.Turn[Account]) error {
	if m.AfterMs > 0 {
		t.SetTimer("pay", time.Duration(m.AfterMs)*time.Millisecond, Pay{})
	} else {
		actor.Call(t, Payments, 900, Paid{})
	}
	return nil
}

func (Paid) Resume(t *actor.Turn[Account], receipt string, err error) error {
	t.State.Receipt = receipt
	return err
}

func pay(ctx context.Context, key string, cents int) (receipt string, err error) {
	request, _ := http.NewRequestWithContext(ctx, "GET", "http://127.0.0.1:9000/"+key, nil)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	if err := json.NewDecoder(answer.Body).Decode(&receipt); err != nil {
		log.Fatal(err)
	}
	return receipt, nil
}

func main() {
	keelhaul.App{
		Types: []actor.Definition{actor.Define("account", actor.On[Pay]("pay"), actor.On[Look]("look"), actor.OnAnswer[Paid]("paid"))},
		Setup: func(n *keelhaul.Node) error {
			n.Services = []actor.Provider{Payments.Provide(pay, actor.Limits{})}
			return nil
		},
	}.Main()
}
