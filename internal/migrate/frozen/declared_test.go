package frozen_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

// marshaled has methods that write its one field.
type marshaled[T any] struct{ V T }

func (m marshaled[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(m.V) }
func (m *marshaled[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &m.V) }

type (
	firstBill    = marshaled[struct{ Fee int }]
	grownBill    = marshaled[struct{ Fee, Tax int }]
	declaredBill = marshaled[struct{ Fee, Toll int }]
)

// silentBill is a firstBill in a program that says nothing of its marshalers.
type silentBill firstBill

func (b silentBill) MarshalJSON() ([]byte, error)     { return firstBill(b).MarshalJSON() }
func (b *silentBill) UnmarshalJSON(data []byte) error { return (*firstBill)(b).UnmarshalJSON(data) }

func init() {
	actor.ByFields[firstBill]()
	actor.UnchangedMarshalers[firstBill]()
	actor.UnchangedMarshalers[grownBill]()
	actor.ByFields[silentBill]()
	actor.ReadsOldValues[declaredBill]()
}

// usesOfAnOldBill returns the error of each way in which a program can come to a firstBill.
func usesOfAnOldBill[S any](t *testing.T, migration []actor.Part[S], earlier ...actor.Conversion) map[string]error {
	data, err := frozen.EncodeAsVersion(10, &firstBill{struct{ Fee int }{900}}, true, nil)
	wantNoError(t, "saving", err)
	return usesOfAnOldValue(t, data, migration, earlier...)
}

func usesOfAnOldValue[S any](t *testing.T, data []byte, migration []actor.Part[S], earlier ...actor.Conversion) map[string]error {
	typ := compile(t, actor.Define("gauge", append(migration, actor.Holds(actor.Collection[S, string, S]("bills"), earlier...))...))
	errs := map[string]error{"replacing an item": typ.Places[len(typ.Places)-1].Judge(data)}
	_, errs["reading a state"] = typ.View(app.State{Version: 1, Data: data})
	_, errs["sweeping a state"] = typ.RewriteState(app.State{Version: 1, Data: data})
	_, errs["reading an item"] = typ.ViewItem("bills", data)
	_, errs["sweeping an item"] = typ.RewriteItem("bills", data)
	return errs
}

func TestOldValueOfChangedMarshalersWaitsForTheProgramsWord(t *testing.T) {
	for use, err := range usesOfAnOldBill[grownBill](t, nil) {
		if wantNewer(t, use, err); err != nil && !strings.Contains(err.Error(), "actor.ReadsOldValues") {
			t.Errorf("%s does not name the remedy: %v", use, err)
		}
	}
	grow := func(firstBill) (grownBill, error) { return grownBill{}, nil }
	for program, errs := range map[string]map[string]error{
		"unchanged": usesOfAnOldBill[firstBill](t, nil),
		"declared":  usesOfAnOldBill[declaredBill](t, nil),
		"converted": usesOfAnOldBill(t, []actor.Part[grownBill]{actor.Migrate(1, grow)}, actor.Convert(grow)),
	} {
		for use, err := range errs {
			wantNoError(t, program+", "+use, err)
		}
	}
}

func TestSilenceIsNotTakenForUnchangedMarshalers(t *testing.T) {
	grow := func(silentBill) (grownBill, error) { return grownBill{}, nil }
	for program, errs := range map[string]map[string]error{
		"present":   usesOfAnOldBill[silentBill](t, nil),
		"converted": usesOfAnOldBill(t, []actor.Part[grownBill]{actor.Migrate(1, grow)}, actor.Convert(grow)),
	} {
		for use, err := range errs {
			if wantNewer(t, program+", "+use, err); err != nil && !strings.Contains(err.Error(), "actor.UnchangedMarshalers[silentBill]()") {
				t.Errorf("%s, %s does not name the remedy: %v", program, use, err)
			}
		}
	}
}

func TestWordForOneInstanceOfAGenericTypeCoversNoOther(t *testing.T) {
	data, err := frozen.EncodeAsVersion(10, new(marshaled[silentBill]), true, nil)
	wantNoError(t, "saving", err)
	_, err = compile(t, actor.Define[marshaled[silentBill]]("gauge")).View(app.State{Version: 1, Data: data})
	wantNewer(t, "marshalers of which nothing was said", err)
}

type restage staged[newStage]

func (restage) Apply(*actor.Turn[vault]) error { return nil }

func TestOmittedEnumWithNoStoredNameWaitsForTheProgramsWord(t *testing.T) {
	actor.UnchangedMarshalers[oldStage]()
	for _, version := range []int{6, 7} {
		save := func(value any) []byte {
			data, err := frozen.EncodeAsVersion(version, value, true, nil)
			wantNoError(t, "saving", err)
			return data
		}
		booked, shipped := save(&[]staged[oldStage]{{1}, {0}}), save(&[]staged[oldStage]{{1}})
		for use, err := range usesOfAnOldValue[[]restage](t, booked, nil) {
			if wantNewer(t, use, err); err != nil && !strings.Contains(err.Error(), "actor.UnchangedMarshalers[newStage]()") {
				t.Errorf("%s does not name the remedy: %v", use, err)
			}
		}
		type phased struct{ Phase newStage }
		renumber := func([]staged[oldStage]) ([]phased, error) { return nil, nil }
		migration := []actor.Part[[]phased]{actor.Migrate(1, renumber)}
		for program, errs := range map[string]map[string]error{
			"declared":       usesOfAnOldValue[[]staged[oldStage]](t, booked, nil),
			"converted":      usesOfAnOldValue(t, booked, migration, actor.Convert(renumber)),
			"with its names": usesOfAnOldValue[[]restage](t, shipped, nil),
		} {
			for use, err := range errs {
				wantNoError(t, program+", "+use, err)
			}
		}
	}
}

func TestOmittedEnumNeedsNoWordIfItIsNamedOrNew(t *testing.T) {
	for _, value := range []any{new(staged[newStage]), new(struct{ Stage newStage }), new(struct{})} {
		data, err := frozen.EncodeAsVersion(8, value, true, nil)
		wantNoError(t, "saving", err)
		for use, err := range usesOfAnOldValue[restage](t, data, nil) {
			wantNoError(t, use, err)
		}
	}
	_, err := compile(t, actor.Define("gauge", actor.On[restage]("restage"))).Handlers["restage"].Run(app.Input{Body: []byte("{}")})
	wantNoError(t, "a client's body", err)
}
