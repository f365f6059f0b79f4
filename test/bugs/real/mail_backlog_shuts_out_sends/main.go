//go:build ignore

// The nodes' program, and with "send URLS" a Go client that sends one message with the default settings.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

type Account struct{ Charges, Payments int }

// Charge stands for a turn that computes for 20 ms.
type Charge struct{}

func (Charge) Apply(t *actor.Turn[Account]) error {
	time.Sleep(20 * time.Millisecond)
	t.State.Charges++
	return nil
}

type Pay struct{}

func (Pay) Apply(t *actor.Turn[Account]) error { t.State.Payments++; return nil }

type Shipment struct{}
type Fee struct{ Account actor.Key[Account] }

func (m Fee) Apply(t *actor.Turn[Shipment]) error { actor.Send(t, m.Account, Charge{}); return nil }

func main() {
	if len(os.Args) > 1 && os.Args[1] == "send" {
		c, err := client.New(client.Config{URLs: strings.Split(os.Args[2], ",")})
		if err == nil {
			ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
			defer cancel()
			_, err = c.Send(ctx, client.Message{Type: "account", Key: "acme", Name: "pay", ID: os.Args[3], Body: []byte("{}")})
		}
		if err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		return
	}
	keelhaul.Main(actor.Define("account", actor.On[Charge]("charge"), actor.On[Pay]("pay")), actor.Define("shipment", actor.On[Fee]("fee")))
}
