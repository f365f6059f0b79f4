package api_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The turns are drawn by reflection, so a field that is added to one must be added to its encoder.
func TestFeedRecordsAreWrittenAsTheirTagsSay(t *testing.T) {
	values := rapid.SampledFrom([]json.RawMessage{nil, []byte(`{"a": 1e999, "a": "<\ud800` + "\xff" + `"}`), []byte(" [1,\n2]"), []byte(`7`), []byte(`{},"key":1`)})
	turns := rapid.MakeCustom[api.FeedTurn](rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[json.RawMessage](): values.AsAny(),
		reflect.TypeFor[string]():          rapid.OneOf(rapid.String(), rapid.Just("\xff\"")).AsAny(),
	}})
	rapid.Check(t, func(t *rapid.T) {
		meaning := func(text []byte, err error) (value any) {
			from := json.NewDecoder(bytes.NewReader(text))
			if from.UseNumber(); err == nil && (from.Decode(&value) != nil || from.More()) {
				t.Fatalf("%s is not JSON", text)
			}
			return value
		}
		turn := turns.Draw(t, "turn")
		for _, record := range []interface{ AppendJSON([]byte) ([]byte, error) }{&turn, &turn.FeedActor} {
			if got, want := meaning(record.AppendJSON(nil)), meaning(api.Encode(record)); !reflect.DeepEqual(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	})
}

func TestLargeStateIsCopiedOnceAndStillChecked(t *testing.T) {
	text := `"` + strings.Repeat("x", 4<<20) + `"`
	record := api.FeedTurn{FeedActor: api.FeedActor{State: []byte(text)}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	out, err := record.AppendJSON(nil)
	runtime.ReadMemStats(&after)
	if took := int(after.TotalAlloc - before.TotalAlloc); err != nil || !json.Valid(out) || took > len(text)*3/2 {
		t.Errorf("a state of %d bytes took %d: %v", len(text), took, err)
	}
	record.State = []byte("[\n" + text + "]")
	if out, err = record.AppendJSON(nil); err != nil || bytes.ContainsRune(out, '\n') {
		t.Errorf("the record is not one line: %v", err)
	}
	record.State = []byte(text + `,"key":1`)
	if _, err = record.AppendJSON(nil); err == nil {
		t.Error("a state that is not JSON was taken")
	}
}
