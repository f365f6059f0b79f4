package actor_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// folio has all that a type may need under ByFields. Its marshaler shows clients only a sum.
type (
	folio struct {
		Charges []charge
		paid    int            `store:"paid"`
		rates   map[string]int `store:"-"`
	}
	charge interface {
		cents(rates map[string]int) int
	}
	mooring struct{ Days int }
	towage  struct{ Cents int }
)

func (m mooring) cents(rates map[string]int) int { return m.Days * rates["mooring"] }
func (t *towage) cents(map[string]int) int       { return t.Cents }

func (f *folio) Loaded() { f.rates = map[string]int{"mooring": 100} }

func (f folio) owed() int {
	owed := -f.paid
	for _, c := range f.Charges {
		owed += c.cents(f.rates)
	}
	return owed
}

func (f folio) MarshalJSON() ([]byte, error)     { return json.Marshal(f.owed()) }
func (f *folio) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &f.paid) }

// The provider is made before the init function has run.
var audits = actor.Service[folio, int]("audits").Provide(func(_ context.Context, _ string, f folio) (int, error) { return f.owed(), nil }, actor.Limits{})

func init() {
	actor.ByFields[folio]()
	actor.Kinds(map[string]charge{"mooring": mooring{}, "towage": &towage{}})
}

type (
	berth   struct{ Days int }
	audited struct{}
)

func (b berth) Answer(t *actor.Turn[folio]) (int, error) {
	t.State.Charges, t.State.paid = append(t.State.Charges, mooring(b), &towage{5}), t.State.paid+1
	actor.Call(t, actor.Service[folio, int]("audits"), t.State, audited{})
	return t.State.owed(), nil
}

func (audited) Resume(t *actor.Turn[folio], owed int, err error) error {
	if err != nil || owed != t.State.owed() {
		panic(fmt.Sprint("the service was told of ", owed, err))
	}
	return nil
}

func TestTypeIsStoredByItsFieldsWhateverItShows(t *testing.T) {
	w := actortest.New(t, actor.Define("folio", actor.OnQuestion[berth]("berth"), actor.OnAnswer[audited]("audited")))
	w.Provide(audits)
	for _, want := range []int{204, 408} {
		if owed, err := actortest.Ask(w, actor.Key[folio]("f"), berth{2}); owed != want || err != nil {
			t.Errorf("it owes %d, %v, want %d", owed, err, want)
		}
	}
}

// signed has a marshaler, and no declaration.
type signed struct{ By string }

func (*signed) UnmarshalJSON([]byte) error                       { return nil }
func (signed) Apply(*actor.Turn[Vault]) error                    { return nil }
func (signed) Resume(*actor.Turn[Vault], int, error) error       { return nil }
func (signature) Answer(*actor.Turn[Vault]) (signed, error)      { return signed{}, nil }
func (signature) Resume(*actor.Turn[Vault], signed, error) error { return nil }

type signature struct{}

func TestUndeclaredTypeStopsTheProgramWhereverItIsStored(t *testing.T) {
	defined := func(d actor.Definition) error { _, err := actor.Registry(d); return err }
	provided := func(p actor.Provider) error { _, err := actor.Services(p); return err }
	for where, err := range map[string]error{
		"state":    defined(actor.Define[signed]("v")),
		"migrated": defined(actor.Define("v", actor.Migrate(1, func(signed) (Vault, error) { return Vault{}, nil }))),
		"item":     defined(actor.Define("v", actor.Holds(actor.Collection[Vault, string, []signed]("c")))),
		"convert":  defined(actor.Define("v", actor.Holds(bills, actor.Convert(func(signed) (bill, error) { return bill{}, nil })))),
		"message":  defined(actor.Define("v", actor.On[signed]("m"))),
		"sequel":   defined(actor.Define("v", actor.OnAnswer[signed]("m"))),
		"reply":    defined(actor.Define("v", actor.OnQuestion[signature]("m"))),
		"result":   defined(actor.Define("v", actor.OnAnswer[signature]("m"))),
		"request":  provided(actor.Service[signed, int]("s").Provide(func(context.Context, string, signed) (int, error) { return 0, nil }, actor.Limits{})),
		"response": provided(actor.Service[int, signed]("s").Provide(func(context.Context, string, int) (signed, error) { return signed{}, nil }, actor.Limits{})),
	} {
		if !strings.Contains(fmt.Sprint(err), "actor.ByFields[signed]()") {
			t.Errorf("%s: got %v", where, err)
		}
	}
}

func TestRewrittenStateIsStillOwedItsMigrate(t *testing.T) {
	migrations := 0
	typ := compile(t, actor.Define("gauge", actor.Migrate(1, func(old fillLitres) (Gauge, error) {
		migrations++
		return Gauge{old.Litres * 1000}, nil
	})))
	swept, err := typ.RewriteState(app.State{Version: 1, Data: []byte(`{"Litres":2}`)})
	if err != nil || swept.Version != 1 || app.IsOld(swept.Data) || migrations > 0 {
		t.Fatalf("it is rewritten as %+v after %d migrations, %v", swept, migrations, err)
	} else if got := shown(t, typ, swept); got != `{"Level":2000}` {
		t.Errorf("it is then shown as %s", got)
	}
	if _, err := typ.RewriteState(app.State{Version: 1, Data: []byte(`{"Litres":2,"Spilt":1}`)}); err == nil {
		t.Error("a state that cannot be read is rewritten")
	}
}

// The tag may be another library's, from before it meant anything here.
func TestOldValueWaitsRatherThanLoseAFieldToATag(t *testing.T) {
	type (
		foreign struct {
			Cents int `store:"-"`
		}
		meant foreign
	)
	actor.ByFields[meant]()
	d := &depot{t: t, old: true}
	put(d, []bill{{900}})
	_, err := get[[]foreign](d)
	wantNewer(t, "an item", err)
	_, err = get[[]meant](d)
	wantNoError(t, "one of a declared type", err)

	typ := compile(t, actor.Define[foreign]("gauge"))
	_, err = typ.RewriteState(app.State{Version: 1, Data: []byte(`{"Cents":900}`)})
	if wantNewer(t, "the sweep of a state", err); typ.Places[0].NoOldValues == nil {
		t.Error("a node would convert an old folder")
	}
}
