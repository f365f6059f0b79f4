package app

import (
	"reflect"
	"testing"
	"time"
)

// TestAStepServesOnlyItsOwnInput fails for a new field of Input, until somebody has decided whether a worker sees it.
func TestAStepServesOnlyItsOwnInput(t *testing.T) {
	changes := map[string][]func(*Input){
		"Actor":     {func(in *Input) { in.Actor.Key = "k" }, func(in *Input) { in.Actor.Type = "t" }},
		"Position":  {func(in *Input) { in.Position++ }},
		"Body":      {func(in *Input) { in.Body = []byte("{}") }},
		"Stored":    {func(in *Input) { in.Stored = true }},
		"State":     {func(in *Input) { in.State.Version++ }, func(in *Input) { in.State.Data = []byte{1} }},
		"Result":    {func(in *Input) { in.Result.Ending++ }, func(in *Input) { in.Result.Data = []byte{1} }},
		"Beat":      {func(in *Input) { in.Beat.Count++ }, func(in *Input) { in.Beat.Due = time.Unix(1, 0) }},
		"AfterLoss": {func(in *Input) { in.AfterLoss = true }},
		// The turn takes the step's time. The rest are used only by Finish, or by a step in its own turn.
		"Now": {}, "Rows": {}, "Rand": {}, "MayEncode": {}, "Renew": {}, "BodyRead": {}, "Step": {},
		"Read": {}, // which is only Body, decoded
	}
	step := &Step{Message: "m"}
	if step.Serves("m", new(Input)) {
		t.Error("it serves before it is done")
	}
	step.Done.Store(true)
	if !step.Serves("m", new(Input)) || step.Serves("other", new(Input)) {
		t.Error("it does not serve just its own message")
	}
	for field := range reflect.TypeFor[Input]().Fields() {
		if changes[field.Name] == nil {
			t.Errorf("does a worker see %s? If so, Serves must compare it", field.Name)
		}
		for _, change := range changes[field.Name] {
			in := new(Input)
			change(in)
			if step.Serves("m", in) {
				t.Errorf("it serves a turn with another %s", field.Name)
			}
		}
	}
}
