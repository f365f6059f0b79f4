//go:build ignore

// Shipments charge their accounts. Apart from that, a notice can be passed on from account to account.
package main

import (
	"fmt"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Shipment struct{}
type Account struct{ Charges int }

// Notice goes to two more accounts, until it has come so many levels down.
type Notice struct{ Number, Levels int }

func (m Notice) Apply(t *actor.Turn[Account]) error {
	for i := 0; i < 2 && m.Levels > 0; i++ {
		next := 2*m.Number + i
		actor.Send(t, actor.Key[Account](fmt.Sprint("n", next)), Notice{next, m.Levels - 1})
	}
	return nil
}

// Open has a shipment send its account one notice, from a timer.
type Open struct{ Account actor.Key[Account] }
type Opened Open

func (m Open) Apply(t *actor.Turn[Shipment]) error { t.SetTimer("opened", 0, Opened(m)); return nil }
func (m Opened) Apply(t *actor.Turn[Shipment]) error {
	actor.Send(t, m.Account, Notice{})
	return nil
}

type Fee struct{ Account actor.Key[Account] }
type Charge struct{}

func (m Fee) Apply(t *actor.Turn[Shipment]) error { actor.Send(t, m.Account, Charge{}); return nil }
func (Charge) Apply(t *actor.Turn[Account]) error { t.State.Charges++; return nil }

func main() {
	keelhaul.Main(
		actor.Define("shipment", actor.On[Open]("open"), actor.On[Opened]("opened", actor.Internal), actor.On[Fee]("fee")),
		actor.Define("account", actor.On[Notice]("notice"), actor.On[Charge]("charge", actor.Internal)),
	)
}
