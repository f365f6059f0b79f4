package clientjson

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/values"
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
		Fax   values.Dropped `json:",omitzero"`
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
