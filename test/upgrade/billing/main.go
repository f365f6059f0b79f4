// Billing is three releases of one program, and runs the one that its file is named after.
//
//   - "first" leaves a fee in each place where a value can be stored. Whatever would
//     take one out again fails, so they are all still there when it is replaced.
//   - "careless" mends that, and renames the fee's one field.
//   - "careful" does the same, and says how to read the old name.
package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type (
	fee    interface{ value() int }
	oldFee struct{ Cents int }
	newFee struct{ Amount int }
)

func (f oldFee) value() int { return f.Cents }
func (f newFee) value() int { return f.Amount }

func rename(old oldFee) (newFee, error) { return newFee{old.Cents}, nil }

func isFirst[F fee]() bool {
	_, first := any(*new(F)).(oldFee)
	return first
}

// purse has a fee in its state.
type purse[F fee] struct{ Fee F }

type fill[F fee] struct{ Fee F }

func (m fill[F]) Apply(t *actor.Turn[purse[F]]) error {
	t.State.Fee = m.Fee
	return nil
}

// till keeps a fee in the place that its key names, and counts it when it comes back.
type till struct{ Got int }

func count[F fee](t *actor.Turn[till], cents int) error {
	if isFirst[F]() {
		panic("not before the upgrade")
	}
	t.State.Got += cents
	return nil
}

func fees[F fee]() actor.Collection[till, string, F] { return "fees" }
func charge[F fee]() actor.Service[F, int]           { return "charge" }
func refund[F fee]() actor.Service[int, F]           { return "refund" }

type keep[F fee] struct{ Fee F }

func (m keep[F]) Apply(t *actor.Turn[till]) error {
	switch t.Key() {
	case "mail":
		actor.Send(t, t.Key(), pay[F](m))
	case "timer":
		t.SetTimer("pay", time.Second, pay[F](m))
	case "sequel":
		actor.Ask(t, t.Key(), ping{}, time.Hour, pinged[F](m))
	case "reply":
		actor.Ask(t, t.Key(), quote[F](m), time.Hour, quoted[F]{})
	case "request":
		actor.Call(t, charge[F](), m.Fee, charged[F]{})
	case "result":
		actor.Call(t, refund[F](), m.Fee.value(), quoted[F]{})
	case "item":
		fees[F]().Put(t, "fee", m.Fee)
	}
	return nil
}

type (
	pay[F fee]     struct{ Fee F }
	ping           struct{}
	pinged[F fee]  struct{ Fee F }
	quote[F fee]   struct{ Fee F }
	quoted[F fee]  struct{}
	charged[F fee] struct{}
	audit[F fee]   struct{}
)

func (m pay[F]) Apply(t *actor.Turn[till]) error       { return count[F](t, m.Fee.value()) }
func (ping) Answer(*actor.Turn[till]) (bool, error)    { return true, nil }
func (m quote[F]) Answer(*actor.Turn[till]) (F, error) { return m.Fee, nil }

func (m pinged[F]) Resume(t *actor.Turn[till], _ bool, _ error) error {
	return count[F](t, m.Fee.value())
}

func (quoted[F]) Resume(t *actor.Turn[till], fee F, _ error) error { return count[F](t, fee.value()) }

func (charged[F]) Resume(t *actor.Turn[till], cents int, _ error) error { return count[F](t, cents) }

func (audit[F]) Apply(t *actor.Turn[till]) error {
	fee, _ := fees[F]().Get(t, "fee")
	return count[F](t, fee.value())
}

type release struct {
	types    []actor.Definition
	services []actor.Provider
}

// plain is a release that knows only its own type of fee.
func plain[F fee](makeFee func(cents int) F) release {
	return release{
		[]actor.Definition{
			actor.Define("purse", actor.On[fill[F]]("fill")),
			actor.Define("till",
				actor.On[keep[F]]("keep"), actor.On[pay[F]]("pay"), actor.On[audit[F]]("audit"), actor.Holds(fees[F]()),
				actor.OnQuestion[ping]("ping"), actor.OnAnswer[pinged[F]]("pinged"),
				actor.OnQuestion[quote[F]]("quote"), actor.OnAnswer[quoted[F]]("quoted"), actor.OnAnswer[charged[F]]("charged"),
			),
		},
		[]actor.Provider{charge[F]().Provide(tryCharge, actor.Limits{}), provideRefund(makeFee)},
	}
}

func tryCharge[F fee](_ context.Context, _ string, fee F) (int, error) {
	if isFirst[F]() {
		return 0, errors.New("not before the upgrade")
	}
	return fee.value(), nil
}

func provideRefund[F fee](makeFee func(cents int) F) actor.Provider {
	return refund[F]().Provide(func(_ context.Context, _ string, cents int) (F, error) { return makeFee(cents), nil }, actor.Limits{})
}

func makeOld(cents int) oldFee { return oldFee{cents} }
func makeNew(cents int) newFee { return newFee{cents} }

// within converts a message that has a fee in it.
func within[M ~struct{ Fee newFee }]() actor.Conversion {
	return actor.Convert(func(old struct{ Fee oldFee }) (M, error) { return M{newFee{old.Fee.Cents}}, nil })
}

var releases = map[string]release{
	"first":    plain(makeOld),
	"blank":    {types: []actor.Definition{actor.Define[struct{}]("blank")}}, // under which the others' schemas can be forgotten
	"careless": plain(makeNew),
	"careful": {
		[]actor.Definition{
			actor.Define("purse",
				actor.On[fill[newFee]]("fill", within[fill[newFee]]()),
				actor.Migrate(1, func(old purse[oldFee]) (purse[newFee], error) { return purse[newFee]{newFee{old.Fee.Cents}}, nil }),
			),
			actor.Define("till",
				actor.On[keep[newFee]]("keep", within[keep[newFee]]()),
				actor.On[pay[newFee]]("pay", within[pay[newFee]]()),
				actor.On[audit[newFee]]("audit"),
				actor.Holds(fees[newFee](), actor.Convert(rename)),
				actor.OnQuestion[ping]("ping"),
				actor.OnAnswer[pinged[newFee]]("pinged", within[pinged[newFee]]()),
				actor.OnQuestion[quote[newFee]]("quote", within[quote[newFee]]()),
				actor.OnAnswer[quoted[newFee]]("quoted", actor.Convert(rename)),
				actor.OnAnswer[charged[newFee]]("charged"),
			),
		},
		[]actor.Provider{charge[newFee]().Provide(tryCharge, actor.Limits{}, actor.Convert(rename)), provideRefund(makeNew)},
	},
}

func main() {
	r := releases[filepath.Base(os.Args[0])]
	keelhaul.App{Types: r.types, Setup: func(n *keelhaul.Node) error {
		n.Services = r.services
		return nil
	}}.Main()
}
