package actor_test

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

type (
	tape     struct{ Bytes []byte }
	windTape struct{}
)

// tapeSteps has an "r" for each time that a tape is read, and an "h" for its handler.
var tapeSteps []byte

func (t tape) MarshalBinary() ([]byte, error) { return t.Bytes, nil }

func (t *tape) UnmarshalBinary(form []byte) error {
	t.Bytes, tapeSteps = slices.Clone(form), append(tapeSteps, 'r')
	return nil
}

func (windTape) Apply(t *actor.Turn[tape]) error {
	t.State.Bytes, tapeSteps = make([]byte, 100<<10), append(tapeSteps, 'h')
	return nil
}

func TestBugGobStateOverrunsFromVersion8(t *testing.T) {
	wind := compile(t, actor.Define("gauge", actor.On[windTape]("wind"))).Handlers["wind"]
	in := app.Input{Body: []byte("{}"), Stamp: true, FullStamps: true, Renew: func() error {
		tapeSteps = append(tapeSteps, '|')
		return nil
	}}
	for range 2 {
		tapeSteps = nil
		out, err := wind.Run(in)
		wantNoError(t, "a turn", err)
		in.State = out.State
	}
	if got := string(slices.Compact(tapeSteps)); got != "r|hr|r|" {
		t.Errorf("the load, the handler with its save, and the stamps should each have their own time: %s", got)
	}
}
