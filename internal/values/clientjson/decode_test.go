package clientjson

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

type (
	fee struct {
		Cents int
		Note  string `json:"note,omitempty"`
	}
	// colour reads a name that it no longer has as its zero value.
	colour bool
)

func (c colour) MarshalText() ([]byte, error) {
	return []byte(map[colour]string{false: "none", true: "red"}[c]), nil
}

func (c *colour) UnmarshalText(text []byte) error {
	*c = string(text) == "red"
	return nil
}

func TestDistinct(t *testing.T) {
	for _, c := range []struct {
		written, read any
		want          bool
	}{
		{of[int]{}, fee{}, true},
		{of[int]{}, of[string]{}, true},
		{of[[]*of[int]]{}, of[[]fee]{}, true},
		{0, fee{}, true},
		{json.RawMessage{}, fee{}, true},
		{of[int]{}, of[float64]{}, false},
		{of[*int64]{}, of[int32]{}, true},
		{of[*int64]{}, of[*int32]{}, false},
		{of[int64]{}, of[*int32]{}, false},
		{of[string]{}, of[[]byte]{}, false},
		{struct{ Cents int }{}, fee{}, false},
		{struct{ Next *link }{}, link{}, false},
	} {
		if got := Distinct(reflect.TypeOf(c.written), reflect.TypeOf(c.read)); got != c.want {
			t.Errorf("%T read as %T: got %v", c.written, c.read, got)
		}
	}
}

// Origin has a default, and its method is promoted to whatever embeds it.
type Origin struct{ Source string }

func (o *Origin) UnmarshalJSON(data []byte) error {
	type plain Origin
	o.Source = "api"
	return json.Unmarshal(data, (*plain)(o))
}

// levy has gained three fields since its unmarshaler was written. It writes its code in capitals.
type levy struct {
	Code        string
	Cents, Duty int64
	Parts       []int
	Size        [2]int
}

func (l *levy) UnmarshalJSON(data []byte) error {
	var given struct {
		Code  string
		Cents int64
	}
	err := json.Unmarshal(data, &given)
	l.Code, l.Cents = strings.ToUpper(given.Code), given.Cents
	return err
}

type levies struct{ All []levy }

func (l *levies) UnmarshalJSON(data []byte) error {
	type plain levies
	return json.Unmarshal(data, (*plain)(l))
}

func TestBugFieldBehindAnUnmarshalerIsNotIgnored(t *testing.T) {
	type pay struct {
		Origin
		Cents int64
	}
	wantError(t, "promoted", DecodeRequest([]byte(`{"Source":"web","Cents":900}`), new(pay)), `"Cents"`)
	many := strings.Repeat(`{"Code":"vat","Cents":1},`, 10_000)
	for body, want := range map[string]string{
		`{"Code":"vat","Cents":100}`:          "",
		`{"Code":"vat","Cents":100,"Duty":0}`: "",
		`{"Cents":100,"Duty":800}`:            `"Duty"`,
		`{"Cents":100,"Duty":"800"}`:          `"Duty"`,
		`{"Cents":100,"Parts":[1]}`:           `"Parts"`,
		`{"Cents":100,"Size":[0,1]}`:          `"Size"`,
	} {
		wantError(t, body, DecodeRequest([]byte(body), new(levy)), want)
		wantError(t, body+" in a list", DecodeRequest([]byte(`{"All":[`+many+body+`]}`), new(levies)), want)
	}
}

// booking reads any speed but one as the default.
type booking struct{ Speed string }

func (b *booking) UnmarshalJSON(data []byte) error {
	var given struct{ Speed any }
	err := json.Unmarshal(data, &given)
	if b.Speed = "standard"; given.Speed == 2.0 {
		b.Speed = "express"
	}
	return err
}

func TestBugLenientUnmarshalerTakesItsDefault(t *testing.T) {
	for _, body := range []string{`{"Speed":"STANDARD"}`, `{"Speed":""}`, `{"Speed":1}`, `{"Speed":2}`} {
		wantError(t, body, DecodeRequest([]byte(body), new(booking)), "")
	}
}
