package actor_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

type yard struct{ Boxes []string }

type inspect struct{}

func (inspect) Apply(*actor.Turn[yard]) error { return nil }

// A state that was saved before strings had marks may have no room for them.
func TestMarksTakeNoTurnOverItsLimit(t *testing.T) {
	types, err := actor.Registry(actor.Define("yard", actor.On[inspect]("inspect")))
	if err != nil {
		t.Fatal(err)
	}
	const box = "MSKU3050MSKU3050MSKU3050MSKU3050"
	state, _ := json.Marshal(yard{slices.Repeat([]string{box}, (limits.Output-100)/(len(box)+3))})
	out, err := types["yard"].Handlers["inspect"].Run(app.Input{Body: []byte("{}"), State: app.State{Version: 1, Data: state}})
	if err != nil || out.Size() > limits.Output || out.Size() < len(state) {
		t.Errorf("a state of %d bytes is written again as %d: %v", len(state), out.Size(), err)
	}
}

// seal has a member that holds its value, and so is marked.
type seal struct{ Number int }

func (s *seal) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*struct{ Number int })(s))
}

type reseal struct{}

func (reseal) Apply(*actor.Turn[seal]) error { return nil }

func TestMarksOfMembersWaitForTheirVersion(t *testing.T) {
	types, err := actor.Registry(actor.Define("seal", actor.On[reseal]("reseal")))
	if err != nil {
		t.Fatal(err)
	}
	for hold, want := range map[bool]string{true: `{"Number":0}`, false: "{\"Number\"\t:0}"} {
		out, err := types["seal"].Handlers["reseal"].Run(app.Input{Body: []byte("{}"), HoldMarks: hold})
		if err != nil || string(out.State.Data) != want {
			t.Errorf("got %q, %v; want %q", out.State.Data, err, want)
		}
	}
}
