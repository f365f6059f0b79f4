package frozen

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

type (
	fee struct {
		Cents int
		Note  string `json:"note,omitempty"`
	}
	// wrapped has the commonest sort of marshaler, which leaves the work to encoding/json.
	wrapped fee
	// colour reads a name that it no longer has as its zero value.
	colour bool
)

func (w wrapped) MarshalJSON() ([]byte, error)     { return json.Marshal(fee(w)) }
func (w *wrapped) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*fee)(w)) }

func (c colour) MarshalText() ([]byte, error) {
	return []byte(map[colour]string{false: "none", true: "red"}[c]), nil
}

func (c *colour) UnmarshalText(text []byte) error {
	*c = string(text) == "red"
	return nil
}

// How stored JSON fares. An added field is one that a later release may have added.
const (
	fits = iota
	added
	lost
)

func TestStoredValuesAreNeverLost(t *testing.T) {
	type (
		Fee  fee
		flat struct {
			Fee
			Quoted float32 `json:",string"`
			Fax    Dropped `json:",omitzero"`
		}
	)
	for _, c := range []struct {
		name, data string
		into       any
		want       int
	}{
		{"renamed", `{"Amount":9}`, new(fee), lost},
		{"renamed by case", `{"cents":9}`, new(fee), lost},
		{"renamed deep down", `{"V":{"k":[{"Cents":1},{"Amount":9}]}}`, new(of[map[string][]*fee]), lost},
		{"renamed inside a marshaler", `{"V":{"Amount":9}}`, new(of[wrapped]), lost},
		{"retyped", `{"Cents":"9"}`, new(fee), lost},
		{"narrowed", `300`, new(int8), lost},
		{"fraction to integer", `1.5`, new(int), lost},
		{"integer to float", `[9007199254740993]`, new([]float64), lost},
		{"integer to any", `{"V":{"a":[9007199254740993]}}`, new(of[any]), lost},
		{"float narrowed", `0.123456789`, new(float32), lost},
		{"quoted float narrowed", `{"Cents":1,"Quoted":"0.123456789"}`, new(flat), lost},
		{"pointer to value", `{"Cents":null}`, new(fee), lost},
		{"pointer to time", `null`, new(time.Time), lost},
		{"array shortened", `[1,2,3]`, new([2]int), lost},
		{"keys that merge", `{"7":1,"07":2}`, new(map[int]int), lost},
		{"key no longer known", `{"blue":1}`, new(map[colour]int), lost},
		{"name no longer known", `"blue"`, new(colour), lost},

		{"removed", `{"Cents":9,"Fax":"1"}`, new(fee), added},
		{"removed while zero", `{"Cents":9,"Limit":0}`, new(fee), added}, // it may be a pointer to 0
		{"removed inside a marshaler", `{"Cents":9,"Fax":"1"}`, new(wrapped), added},
		{"twin by case", `{"Cents":9,"CENTS":1}`, new(fee), added},
		{"null twin by case", `{"V":[1],"v":null}`, new(of[[]int]), added},

		{"added", `{}`, new(fee), fits},
		{"added inside a marshaler", `{"note":"n"}`, new(wrapped), fits},
		{"now omitted inside a marshaler", `{"Cents":1,"note":""}`, new(wrapped), fits},
		{"removed while null", `{"Cents":9,"Fax":null}`, new(fee), fits},
		{"dropped", `{"Cents":9,"Quoted":"0.5","Fax":{"a":[1]}}`, new(flat), fits},
		{"escaped name", `{"\u0043ents":9}`, new(fee), fits},
		{"widened", `[0.1,1e21,-3,1e-7]`, new([]float64), fits},
		{"value to pointer", `{"V":1}`, new(of[*int]), fits},
		{"array lengthened", `[1]`, new([2]int), fits},
		{"integer keys", `{"0":1,"-7":2}`, new(map[int]int), fits},
		{"set in any order", `["a","b","c","d"]`, new(set), fits},
	} {
		got, err := lost, Decode([]byte(c.data), c.into)
		if _, unknown := errors.AsType[*UnknownField](err); unknown {
			got = added
		} else if err == nil {
			got = fits
		}
		if got != c.want {
			t.Errorf("%s: got %d (%v), want %d", c.name, got, err, c.want)
		}
		if err := DecodeResponse([]byte(c.data), c.into); (err != nil) != (c.want == lost) && c.name != "renamed by case" {
			t.Errorf("%s: a client got %v", c.name, err)
		}
	}
}

// plain has all that is spared the round trip.
type plain struct {
	Fee      fee
	Text     string  `json:"<text>"`
	Quoted   string  `json:",string"`
	Small    float32 `json:",omitempty"`
	Large    float64 `json:",string"`
	Count    uint64  `json:",omitzero"`
	Bytes    []byte
	Pair     [2]int8
	Optional *bool
	ByName   map[string][]fee
	ByNumber map[int64]*fee
}

// Sparing a type the round trip is sound only if that could never have failed.
func TestPlainValuesNeedNoRoundTrip(t *testing.T) {
	s := schemaOf(reflect.TypeFor[plain]())
	if s.needsRoundTrip() {
		t.Fatalf("it has the traits %+v", s.traits)
	}
	rapid.Check(t, func(t *rapid.T) {
		value, back := rapid.Make[plain]().Draw(t, "value"), plain{}
		value.Quoted += string(rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(t, "byte"))
		if data, err := Encode(&value); err != nil {
			return
		} else if err := Decode(data, &back); err != nil {
			t.Fatal(err)
		}
		if err := (&comparison{}).check(reflect.ValueOf(&value).Elem(), reflect.ValueOf(&back).Elem()); err != nil {
			t.Fatal(err)
		}
	})
}

// The fast path may accept only what the slow one would, and must make the same of it.
func FuzzFastPath(f *testing.F) {
	type (
		Fee   fee
		state struct {
			Fee
			Bytes []byte
			Wait  time.Duration `json:"wait-for,omitzero"`
			At    *time.Time
			More  map[string][]state
			Small uint8
		}
	)
	fast := schemaOf(reflect.TypeFor[state]())
	if !fast.plain() {
		f.Fatalf("it has the traits %+v", fast.traits)
	}
	slow := *fast
	slow.irregular = true
	f.Add(`{"Cents":1,"note":"\u00e9","Bytes":"AQI=","wait-for":5,"At":"2000-01-01T00:00:00+01:00","More":{"k":[{"Small":255}]}}`)
	f.Add(`{"Cents":-0,"cents":2,"Bytes":[1],"waitfor":1e3,"More":{"k":[]},"Small":null}`)
	f.Add(`{"note":"null","Bytes":null,"At":null,"More":{"k":null,"l":[{"More":null}]}}`)
	f.Add(`{"More":{"k":[null]},"wait-for":null,"other":null}`)
	f.Fuzz(func(t *testing.T, data string) {
		var got, want state
		if !jsontext.Value(data).IsValid() { // nothing that we store has a name twice
			return
		}
		_, gotErr := fast.decode([]byte(data), &got, stored)
		_, wantErr := slow.decode([]byte(data), &want, stored)
		if (gotErr == nil) != (wantErr == nil) || gotErr == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v, %v", got, gotErr, want, wantErr)
		}
	})
}

// Whatever is accepted can be saved again, and then reads as the same.
func FuzzDecode(f *testing.F) {
	f.Add(`{"V":{"Fee":{"Cents":1},"ByNumber":{"-1":null},"Pair":[1,2],"Large":"1e3"}}`)
	f.Add(`{"V":{"fee":{"\u0043ents":[}}}`)
	f.Fuzz(func(t *testing.T, data string) {
		_, _ = Weigh([]byte(data), new(of[plain]))
		_ = clientjson.DecodeAnyForm([]byte(data), new(of[plain]), []values.Conversion{{From: reflect.TypeFor[of[any]](), Apply: func(_, _ any) error { return nil }}})
		_ = DecodeRequest([]byte(data), new(of[map[colour]wrapped]))
		_ = DecodeRequest([]byte(data), new(of[any]))
		_ = Decode([]byte(data), new(of[map[colour]wrapped]))
		var value of[plain]
		if Decode([]byte(data), &value) != nil {
			return
		}
		if again, err := Encode(value); err == nil {
			wantError(t, data, Decode(again, new(of[plain])), "")
		}
	})
}
