package api_test

import (
	"bytes"
	"encoding/json"
	"reflect"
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
