package actor_test

// A client that still sends a field's old name gets the Convert, as stored mail does, also
// where that field lies inside a type with its own marshaler.

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

type (
	dutyOwed struct{ Total int }
	dutySum  struct{ Amount int }

	dutyV1 struct{ Fee struct{ Cents int } }
	dutyV2 struct{ Fee dutySum }
)

func init() {
	actor.ByFields[dutySum]()
	actor.UnchangedMarshalers[dutySum]()
}

func (s dutySum) MarshalJSON() ([]byte, error) {
	type plain dutySum
	return json.Marshal(plain(s))
}

func (s *dutySum) UnmarshalJSON(data []byte) error {
	type plain dutySum
	return json.Unmarshal(data, (*plain)(s))
}

func (m dutyV2) Apply(t *actor.Turn[dutyOwed]) error { t.State.Total += m.Fee.Amount; return nil }

func TestBugConvertMissesClientBody(t *testing.T) {
	registry, err := actor.Registry(actor.Define("owed", actor.On[dutyV2]("duty",
		actor.Convert(func(old dutyV1) (dutyV2, error) { return dutyV2{dutySum{old.Fee.Cents}}, nil }))))
	if err != nil {
		t.Fatalf("the conversion is refused at start-up: %v", err)
	}
	for from, stored := range map[string]bool{"an actor": true, "a client": false} {
		out, err := registry["owed"].Handlers["duty"].Run(app.Input{Body: []byte(`{"Fee":{"Cents":900}}`), Stored: stored})
		if got := shown(t, registry["owed"], out.State); err != nil || got != `{"Total":900}` {
			t.Errorf("a fee of 900 in the old form, from %s, is applied and leaves %s, %v", from, got, err)
		}
	}
}
