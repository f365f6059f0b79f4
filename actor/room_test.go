package actor_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

type (
	yard[T any]    struct{ Boxes []T }
	inspect[T any] struct{}
)

func (inspect[T]) Apply(*actor.Turn[yard[T]]) error { return nil }

// resave has a turn read a state that an old release saved as JSON.
func resave[T any](t *testing.T, box T) {
	t.Helper()
	one, _ := json.Marshal(box)
	state, _ := json.Marshal(yard[T]{slices.Repeat([]T{box}, (limits.Output-100)/(len(one)+1))})
	typ := compile(t, actor.Define("gauge", actor.On[inspect[T]]("inspect")))
	out, err := typ.Handlers["inspect"].Run(input("{}", app.State{Version: 1, Data: state}))
	if shown, _ := typ.View(out.State); err != nil || out.Size() > limits.Output || string(shown) != string(state) {
		t.Errorf("a state of %d bytes is written again as %d, and shown as %d: %v", len(state), out.Size(), len(shown), err)
	}
}

func TestStateThatFitsAsJSONIsSaved(t *testing.T) {
	resave(t, "MSKU3050MSKU3050MSKU3050MSKU3050")
	resave(t, 1.2345e-7) // whose fields are about as long
	resave(t, 1e-7)      // and longer
}

func TestStateThatReadersCouldNotGetIsNotSaved(t *testing.T) {
	type sparse struct {
		A int `json:"a_name_that_is_long_enough_for_the_json_to_be_a_hundred_times_the_size_of_the_fields_that_are_stored"`
	}
	typ := compile(t, actor.Define("gauge", actor.On[inspect[sparse]]("inspect")))
	state := `{"Boxes":[{}` + strings.Repeat(",{}", limits.Answer/100) + "]}"
	if _, err := typ.Handlers["inspect"].Run(input("{}", app.State{Version: 1, Data: []byte(state)})); !strings.Contains(fmt.Sprint(err), "readers could not be given") {
		t.Errorf("got %v", err)
	}
}

func TestSchemasCountAgainstNoLimit(t *testing.T) {
	d := &depot{t: t}
	put(d, strings.Repeat("-", actor.MaxValueBytes-len(`""`)))

	type sparse struct {
		A int `json:"a_name_that_is_long_enough_for_the_schema_to_outweigh_the_value,omitzero"`
		B int `json:"another_name_that_is_long_enough_for_the_schema_to_outweigh_the_value,omitzero"`
	}
	const many actor.Collection[Vault, string, sparse] = "many"
	d.rows = app.Overlay{}
	wantNoError(t, "a full turn", d.turn(func(t *actor.Turn[Vault]) {
		for i := range limits.Output / 270 {
			many.Put(t, fmt.Sprint(i), sparse{})
		}
	}, actor.Holds(many)))
	if out := (app.Output{Rows: d.rows.Changes()}); out.Size() > limits.Output || out.StoredSize() > limits.Stored {
		t.Errorf("it takes %d bytes, and %d with schemas", out.Size(), out.StoredSize())
	}
}

// wordy is a message whose schema takes about as much as its scope.
type wordy struct {
	A    int    `json:"a_name_that_is_long_enough_for_the_schema_to_matter_in_a_full_turn,omitzero"`
	Text string `json:",omitzero"`
}

func (wordy) Apply(*actor.Turn[Vault]) error { return nil }

func TestFullTurnOfMailCanBeSaved(t *testing.T) {
	for _, size := range []int{0, limits.Body - 300} {
		onErrand = func(t *actor.Turn[Vault]) {
			for i := range limits.Output / (280 + size) {
				actor.Send(t, actor.Key[Vault](fmt.Sprint(i)), wordy{Text: strings.Repeat("x", size)})
			}
		}
		out, err := compile(t, actor.Define("gauge", actor.On[errand]("errand"), actor.On[wordy]("wordy"))).Handlers["errand"].Run(input("{}", app.State{}))
		if stored := out.StoredSize() + out.SizeOfScopes(); err != nil || out.Size() > limits.Output || out.Size() < limits.Output*9/10 || stored > limits.Stored {
			t.Errorf("it takes %d bytes, and %d as it is stored: %v", out.Size(), stored, err)
		}
	}
}

func TestWhiteSpaceOfRawJSONIsKeptAndNotCounted(t *testing.T) {
	const documents actor.Collection[Vault, string, json.RawMessage] = "things"
	d := &depot{t: t}
	putMany := func(count int, document string) error {
		d.rows = app.Overlay{}
		return d.turn(func(t *actor.Turn[Vault]) {
			for i := range count {
				documents.Put(t, fmt.Sprint(i), json.RawMessage(document))
			}
			documents.Put(t, "k", json.RawMessage(document))
		}, actor.Holds(documents))
	}
	indented := func(lines int) string { return "[" + strings.Repeat("\n"+strings.Repeat(" ", 120)+"1,", lines) + "1]" }
	for count, document := range map[int]string{4000: indented(30), 1: indented(1000)} {
		wantNoError(t, "putting", putMany(count, document))
		out := app.Output{Rows: d.rows.Changes()}
		if back, err := get[json.RawMessage](d); out.Size() > limits.Output || string(back) != document {
			t.Errorf("the turn counts as %d bytes, and a document comes back as %.40q, %v", out.Size(), back, err)
		}
	}
	// actortest has no journal to refuse such a turn.
	if err := putMany(8000, indented(30)); !strings.Contains(fmt.Sprint(err), "white space") {
		t.Errorf("a turn that no entry could hold gets %v", err)
	}
}
