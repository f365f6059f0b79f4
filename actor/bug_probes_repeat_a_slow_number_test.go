package actor_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

type (
	summedInEuros struct {
		Ref    string
		Amount int
		Legacy bool
	}
	summedInCents struct {
		Ref    string // it has a checksum
		Amount int
	}
)

func init() { actor.ByFields[summedInCents]() }

func (m *summedInCents) UnmarshalJSON(data []byte) error {
	type plain summedInCents
	err := json.Unmarshal(data, (*plain)(m))
	if m.Ref != "" && m.Ref != "12e45678" {
		return errors.New("bad checksum")
	}
	return err
}

func (m summedInCents) Apply(t *actor.Turn[dutyOwed]) error { t.State.Total += m.Amount; return nil }

func TestBodyThatCannotBeCheckedIsNotTakenForAnOldForm(t *testing.T) {
	registry, err := actor.Registry(actor.Define("owed", actor.On[summedInCents]("duty",
		actor.Convert(func(old summedInEuros) (summedInCents, error) { return summedInCents{old.Ref, 100 * old.Amount}, nil }))))
	if err != nil {
		t.Fatal(err)
	}
	out, err := registry["owed"].Handlers["duty"].Run(app.Input{Body: []byte(`{"Ref":"12e45678","Amount":900}`)})
	if got := shown(t, registry["owed"], out.State); err == nil && got != `{"Total":900}` {
		t.Errorf("a fee of 900 leaves %s", got)
	}
}
