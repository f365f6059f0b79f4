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

func init() {
	actor.ByMethods[tape]("bytes")
	actor.UnchangedMarshalers[tape]()
}

// tapeSteps has an "r" for each time that a tape is read, an "h" for its handler, and a "|" where the turn's time starts again.
var tapeSteps []byte

func (t tape) MarshalBinary() ([]byte, error) { return t.Bytes, nil }

func (t *tape) UnmarshalBinary(form []byte) error {
	t.Bytes, tapeSteps = slices.Clone(form), append(tapeSteps, 'r')
	return nil
}

func (windTape) Apply(*actor.Turn[tape]) error {
	tapeSteps = append(tapeSteps, 'h')
	return nil
}

func TestReadingALargeOldStateTakesNoneOfTheHandlersTime(t *testing.T) {
	wind := compile(t, actor.Define("gauge", actor.On[windTape]("wind"))).Handlers["wind"]
	in := input("{}", app.State{Version: 1, Data: slices.Repeat([]byte("x"), 100<<10)})
	in.Renew = func() error {
		tapeSteps = append(tapeSteps, '|')
		return nil
	}
	tapeSteps = nil
	_, err := wind.Run(in)
	wantNoError(t, "a turn", err)
	if got := string(slices.Compact(tapeSteps)); got != "r|hr" {
		t.Errorf("the load, and the handler with its save, should each have their own time: %s", got)
	}
}
