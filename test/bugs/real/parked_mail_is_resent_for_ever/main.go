//go:build ignore

// A shop mails invoices to ledgers. The ledger's handler panics on some.
package main

import (
	"strings"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Shop struct{}
type Ledger struct {
	Invoices int
	LateMs   int64
}

// Bill mails so many invoices to the ledger that has the shop's key.
type Bill struct {
	Count, Bytes int
	Odd          bool
}

func (m Bill) Apply(t *actor.Turn[Shop]) error {
	for i := range m.Count {
		actor.Send(t, actor.Key[Ledger](t.Key()), Invoice{Odd: m.Odd && i == 0, Text: strings.Repeat("x", m.Bytes), SentMs: t.Now().UnixMilli()})
	}
	return nil
}

type Invoice struct {
	Odd    bool
	Text   string
	SentMs int64
}

func (m Invoice) Apply(t *actor.Turn[Ledger]) error {
	if m.Odd {
		panic("a bug")
	}
	t.State.Invoices++
	t.State.LateMs = time.Now().UnixMilli() - m.SentMs
	return nil
}

func main() {
	keelhaul.Main(actor.Define("shop", actor.On[Bill]("bill")), actor.Define("ledger", actor.On[Invoice]("invoice", actor.Internal)))
}
