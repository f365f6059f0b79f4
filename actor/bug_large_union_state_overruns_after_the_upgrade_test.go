package actor_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// A scroll is a union, which notes its readings as a tape does.
type (
	scroll     struct{ Body any }
	fillScroll struct{}
)

func (s scroll) MarshalJSON() ([]byte, error) { return json.Marshal([1]any{s.Body}) }

func (s *scroll) UnmarshalJSON(data []byte) error {
	tapeSteps = append(tapeSteps, 'r')
	return json.Unmarshal(data, &[1]*any{&s.Body})
}

func (fillScroll) Apply(t *actor.Turn[scroll]) error {
	t.State.Body, tapeSteps = strings.Repeat("x", 100<<10), append(tapeSteps, 'h')
	return nil
}

func TestBugLargeUnionStateOverrunsAfterTheUpgrade(t *testing.T) {
	fill := compile(t, actor.Define("gauge", actor.On[fillScroll]("fill"))).Handlers["fill"]
	in := app.Input{Body: []byte("{}"), Stamp: true, FullStamps: true, DigestStamps: true, DetailStamps: true, Renew: func() error {
		tapeSteps = append(tapeSteps, '|')
		return nil
	}}
	for range 2 {
		tapeSteps = nil
		out, err := fill.Run(in)
		wantNoError(t, "a turn", err)
		in.State = out.State
	}
	if steps := string(tapeSteps); !strings.Contains(steps, "r|hr") || !strings.HasSuffix(steps, "|r|") {
		t.Errorf("the load, the handler with its save, and the list of kinds should each have their own time: %s", steps)
	}
}
