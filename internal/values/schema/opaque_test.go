package schema

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
)

// own is a T behind the commonest sort of marshaler.
type own[T any] struct{ hidden T }

func (o own[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(o.hidden) }
func (o *own[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &o.hidden) }

// stay shows its readers a figure that it does not keep. Here that is always 5, as if time had passed.
type stay struct {
	Port  string
	Paint colour
}

func (s stay) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Port": s.Port, "Paint": s.Paint, "Hours": 5, "Costs": map[string]any{"Days": []int{5}}})
}

func (s *stay) UnmarshalJSON(data []byte) error {
	type plain stay
	return json.Unmarshal(data, (*plain)(s))
}

// sealed is written differently each time, in one part.
type sealed struct{}

var seals atomic.Int64

func (sealed) MarshalText() ([]byte, error) { return fmt.Append(nil, seals.Add(1)), nil }
func (*sealed) UnmarshalText([]byte) error  { return nil }

// dollars takes a form from clients that it does not write.
type dollars struct{ cents int }

func (d dollars) MarshalJSON() ([]byte, error) { return json.Marshal(d.cents) }

func (d *dollars) UnmarshalJSON(data []byte) error {
	var long struct{ Sum struct{ Dollars, Cents int } }
	if json.Unmarshal(data, &d.cents) == nil {
		return nil
	}
	err := json.Unmarshal(data, &long)
	d.cents = 100*long.Sum.Dollars + long.Sum.Cents
	return err
}

// checked has only an unmarshaler.
type checked int

func (c *checked) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*int)(c)) }

// faxless has dropped a field, behind a marshaler.
type faxless struct {
	Fax Dropped `json:"fax,omitzero"`
}

func (faxless) MarshalJSON() ([]byte, error) { return []byte("{}"), nil }
func (*faxless) UnmarshalJSON([]byte) error  { return nil }

func TestWhatAMarshalerMayWriteDifferently(t *testing.T) {
	type (
		secret struct {
			Seal  sealed
			Paint colour
		}
		quoted struct {
			N checked `json:",string"`
		}
	)
	const derived = `"Hours":0,"Costs":{"Days":[0,1],"Free":true}`
	for _, c := range []struct {
		data string
		into any
		want string
	}{
		{`{"Port":"p","Paint":"red",` + derived + `}`, new(stay), ""},
		{`[{"Port":"p","Paint":"red",` + derived + `},{"Hours":1}]`, new(own[[]stay]), ""},
		{`{"Port":"p","Paint":"blue",` + derived + `}`, new(stay), "as another"},
		{`{"V":{"Port":"p","Paint":"blue",` + derived + `}}`, new(own[of[stay]]), "as another"},
		{`{"Port":"p","Paint":"red","Berth":0,` + derived + `}`, new(stay), "no field"},
		{`{"Seal":"s","Paint":"red"}`, new(own[secret]), ""},
		{`{"Seal":"s","Paint":"blue"}`, new(own[secret]), "as another"},
		{`{"Seal":"s","Paint":"red","Fee":9}`, new(own[secret]), "no field"},
		{`[{"Cents":1,"note":""},{"Cents":1,"list":[]}]`, new(own[[]fee]), "no field"},
		{`{"fax":"1"}`, new(faxless), ""},
		{`{"fax":""}`, new(faxless), ""},
		{`{"N":"7"}`, new(quoted), ""},
	} {
		wantError(t, c.data, Decode([]byte(c.data), c.into), c.want)
	}
}

func TestAllOfAClientsBodyMustHaveAPlace(t *testing.T) {
	type body struct {
		Cents int
		Note  string `json:",omitempty"`
		Any   any
		Pair  [2]float32
		Fees  own[[]fee]
		Sum   dollars
		Stay  stay
		ByDay map[int]int
		Raw   json.RawMessage
		Fax   Dropped `json:",omitzero"`
	}
	many := strings.Repeat(`{"cents":0,"note":""},`, 2000)
	for data, want := range map[string]string{
		`{"cents":9,"Note":null,"Any":null,"Raw":null,"Fees":null,"Fax":1}`: "",
		`{"Any":[7,0.12345678901234567890],"Pair":[1],"Raw":{"a":1}}`:       "",
		`{"Fees":[` + many + `{"Cents":1}]}`:                                "",
		`{"Sum":{"sum":{"dollars":3,"cents":0}},"ByDay":{"07":1}}`:          "",
		`{"Stay":{"Port":"p","Hours":0}}`:                                   "",

		`{"cents":9,"Amount":1}`:             `"Amount"`,
		`{"Amount":null}`:                    `"Amount"`,
		`{"Fees":[` + many + `{"Cnets":0}]}`: `"Cnets"`,
		`{"Sum":{"sum":{"dolars":3}}}`:       `"dolars"`,
		`{"Cents":null}`:                     `"/Cents" is null`,
		`{"Sum":null}`:                       `"/Sum" is null`,
		`{"Cents":1,"cents":2}`:              "twice",
		`{"Cents":1,"Cents":2}`:              "duplicate",
		`{"ByDay":{"7":1,"07":2}}`:           "twice",
		`{"any":{"id":9007199254740993}}`:    "would round",
		`{"Pair":[1,2,3]}`:                   "room for 2",
	} {
		wantError(t, data[:min(len(data), 80)], DecodeRequest([]byte(data), new(body)), want)
	}
	wantError(t, "plain", DecodeRequest([]byte(`{"Cents":1,"Cents":2}`), new(fee)), "duplicate")
}

func TestAppendToAKeptSliceLeavesItsNeighboursAlone(t *testing.T) {
	var state struct {
		First  borrowed
		ByName map[string]borrowed
		List   []*own[of[borrowed]]
		Last   borrowed
	}
	wantError(t, "decoding", Decode([]byte(`{"First":"a","ByName":{"k":"b"},"List":[{"V":"c"}],"Last":"d"}`), &state), "")
	for _, kept := range []borrowed{state.First, state.ByName["k"], state.List[0].hidden.V} {
		clear(kept[len(kept):cap(kept)])
	}
	if got := string(state.ByName["k"]) + string(state.List[0].hidden.V) + string(state.Last); got != "bcd" {
		t.Errorf("the later fields are now %q", got)
	}
}
