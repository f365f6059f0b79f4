package frozen

import (
	"encoding/json"
	"fmt"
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
