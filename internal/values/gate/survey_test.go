package gate_test

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

// stage is an enum whose names are those of the release at hand.
type stage int

var (
	stages      = []string{"booked", "loaded", "returned"}
	stagesCalls int
)

func (s stage) MarshalText() ([]byte, error) { stagesCalls++; return []byte(stages[s]), nil }

func (s *stage) UnmarshalText(text []byte) error {
	stagesCalls++
	if *s = stage(slices.Index(stages, string(text))); *s < 0 {
		return errors.New("no such stage")
	}
	return nil
}

// censusOf is that of a cluster with these states.
func censusOf[V any](states ...V) gate.Census {
	codec, ref := must.Get(values.ForState(reflect.TypeFor[box[V]]())), api.Hex("0123456789abcdef")
	count := api.ValueCount{Holder: "t", Place: "state/1", Ref: ref, Count: int64(len(states))}
	for _, s := range states {
		count.Samples = append(count.Samples, api.Sample{Actor: "t/a", Value: must.Get(codec.Encode(nil, &box[V]{s}))})
	}
	return func(_ context.Context, refs [][]byte) (api.Values, error) {
		found := api.Values{Schemas: []api.StoredSchema{{Ref: ref, Schema: app.SchemaOf(count.Samples[0].Value)}}, Exact: true}
		if slices.Equal(refs[0], ref) {
			found.Counts = []api.ValueCount{count}
		}
		return found, nil
	}
}

// The two releases have one schema.
func TestSurveyFindsANameThatAnEnumLacks(t *testing.T) {
	defer func(was []string) { stages = was }(stages)
	census, release := censusOf[stage](0, 1, 2), state[stage]()
	if s := must.Get(history(release).Survey(t.Context(), release, census)); len(s.Unreadable) > 0 || !s.Complete {
		t.Errorf("the release that wrote them finds %+v", s)
	}
	stages = stages[:2]
	if s := must.Get(history(release).Survey(t.Context(), release, census)); len(s.Unreadable) != 1 || s.Unreadable[0].Count != 1 {
		t.Errorf("the release before it finds %+v", s)
	}
}

// sealed is stored by its methods.
type sealed[V any] struct{ Held V }

func (s sealed[V]) MarshalJSON() ([]byte, error)     { return json.Marshal(s.Held) }
func (s *sealed[V]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &s.Held) }

func init() { actor.ByMethods[sealed[stage]]("first") }

func TestSurveyReadsWhatOnlyMethodsCanJudge(t *testing.T) {
	defer func(was []string) { stages = was }(stages)
	census, release := censusOf(sealed[stage]{1}, sealed[stage]{2}), state[sealed[stage]]()
	stages = stages[:2]
	if s := must.Get(history(release).Survey(t.Context(), release, census)); len(s.Unreadable) != 1 || s.Unreadable[0].Count != 1 {
		t.Errorf("a release that lacks a name finds %+v", s)
	}
}

// An unmarshaler that ended the process would do so on every node, whenever somebody looked at the status.
func TestNodeSurveysWithoutRunningTheProgram(t *testing.T) {
	type (
		before struct {
			Last  stage `json:",omitempty"`
			Times map[stage]int
		}
		after struct {
			Last  *stage `json:",omitempty"`
			Times map[stage]int
			Note  int
		}
	)
	times := map[stage]int{1: 1, 2: 1}
	census, record := censusOf(after{new(stage(1)), times, 0}, after{new(stage(1)), times, 7}), history(state[before](), state[after]())
	g, _ := (&register{record: record.String()}).start(t, record, state[before]())
	stagesCalls = 0
	s := must.Get(g.Survey(t.Context(), census))
	if stagesCalls > 0 || len(s.Unreadable) != 1 || s.Unreadable[0].Count != 1 || !strings.Contains(s.Unreadable[0].Why, "Is.Note") {
		t.Errorf("with %d calls of the program's methods it finds %+v", stagesCalls, s)
	}
}

func TestASchemaIsNotForgottenWhileItsFieldIsCarried(t *testing.T) {
	type (
		first  struct{ Cents, Tax int }
		second struct {
			Cents, Tax int
			Notes      string `store:",carry"`
		}
		third struct {
			Cents, Tax, More int
			Notes            string `store:",carry"`
		}
		joint struct { // as an earlier release that carries the field writes it
			Cents int
			Notes string `store:",carry"`
		}
	)
	codec, ref := must.Get(values.ForState(reflect.TypeFor[joint]())), api.Hex("0123456789abcdef")
	census := func(_ context.Context, refs [][]byte) (api.Values, error) {
		found := api.Values{Schemas: []api.StoredSchema{{Ref: ref, Schema: codec.Schema()}}, Exact: true}
		if slices.Equal(refs[0], ref) {
			found.Counts = []api.ValueCount{{Holder: "t", Place: "state/1", Ref: ref, Count: 1, Samples: []api.Sample{{Actor: "t/a"}}}}
		}
		return found, nil
	}
	running, withdrawn, later := releaseOf(actor.Define[first]("t")), releaseOf(actor.Define[second]("t")), releaseOf(actor.Define[third]("t"))
	for record, refused := range map[*gate.Record]bool{new(history(running, withdrawn)): true, new(history(running, withdrawn, later)): false} {
		g, _ := (&register{record: record.String()}).start(t, *record, running)
		if _, err := g.Forget(t.Context(), withdrawn[0].Name(), census); api.HasCode(err, api.CodeConflict) != refused {
			t.Errorf("with %d schemas recorded, it gives %v", len(record.Schemas), err)
		}
	}
}
