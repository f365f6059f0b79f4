package clientjson

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/values"
)

type (
	bookingMode int // its 0 is "booked"
	urgency     int // its 0 is declared to mean unset
	nameless    int // its methods panic on 0

	Booked struct {
		Mode bookingMode `json:"mode,omitempty"`
		Note string      `json:"note,omitempty"`
	}
	// stampedBooking adds a member, and bookingList is never null.
	stampedBooking Booked
	bookingList    []Booked
	// noteOnly has a form that is not of its fields.
	noteOnly Booked
	// optionalStop is written as what it points to, which has another.
	optionalStop struct{ V *bookedStop }
	bookedStop   struct {
		Booked
		Next optionalStop `json:"next,omitzero"`
	}
)

func parseName[T ~int](into *T, text []byte, names ...string) error {
	if *into = T(slices.Index(names, string(text))); *into < 0 {
		return fmt.Errorf("no name %s", text)
	}
	return nil
}

func (b bookingMode) MarshalText() ([]byte, error)  { return []byte([]string{"booked", "held"}[b]), nil }
func (b *bookingMode) UnmarshalText(s []byte) error { return parseName(b, s, "booked", "held") }
func (urgency) MarshalText() ([]byte, error)        { return []byte("unspecified"), nil }
func (u *urgency) UnmarshalText(s []byte) error     { return parseName(u, s, "unspecified") }
func (n nameless) MarshalText() ([]byte, error)     { return []byte([]string{"one"}[n-1]), nil }
func (n *nameless) UnmarshalText(s []byte) error    { return parseName(n, s, "", "one") }

func (s stampedBooking) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Kind string `json:"kind"`
		Booked
	}{"box", Booked(s)})
}

func (s *stampedBooking) UnmarshalJSON(b []byte) error { return json.Unmarshal(b, (*Booked)(s)) }
func (l bookingList) MarshalJSON() ([]byte, error)     { return json.Marshal(append([]Booked{}, l...)) }
func (l *bookingList) UnmarshalJSON(b []byte) error    { return json.Unmarshal(b, (*[]Booked)(l)) }
func (n noteOnly) MarshalJSON() ([]byte, error)        { return json.Marshal(of[string]{n.Note}) }
func (n *noteOnly) UnmarshalJSON(b []byte) error       { return json.Unmarshal(b, &of[*string]{&n.Note}) }
func (o optionalStop) MarshalJSON() ([]byte, error)    { return json.Marshal(o.V) }
func (o *optionalStop) UnmarshalJSON(b []byte) error   { return json.Unmarshal(b, &o.V) }

func TestBodyNamesAnEnumsZero(t *testing.T) {
	values.DeclareUnsetName(reflect.TypeFor[urgency](), "unspecified")
	type (
		omitted[T any] struct {
			V T `json:"v,omitzero"`
		}
		embedding struct{ *Booked }
	)
	for _, c := range []struct {
		value any
		want  string
	}{
		{Booked{}, `{"mode":"booked"}`},
		{Booked{Note: "<}"}, `{"note":"<}","mode":"booked"}`},
		{Booked{Mode: 1}, `{"mode":"held"}`},
		{of[[]*Booked]{[]*Booked{{}, nil, {Mode: 1}}}, `{"V":[{"mode":"booked"},null,{"mode":"held"}]}`},
		{map[string]Booked{"a": {}, "b": {}}, `{"a":{"mode":"booked"},"b":{"mode":"booked"}}`},
		{omitted[of[bookingMode]]{}, `{"v":{"V":"booked"}}`},
		{omitted[[2]bookingMode]{}, `{"v":["booked","booked"]}`},
		{embedding{&Booked{Note: "n"}}, `{"note":"n","mode":"booked"}`},
		{stampedBooking{}, `{"kind":"box","mode":"booked"}`},
		{bookingList{{}}, `[{"mode":"booked"}]`},
		{of[noteOnly]{noteOnly{Note: "n"}}, `{"V":{"V":"n"}}`},
		{optionalStop{&bookedStop{Next: optionalStop{&bookedStop{}}}}, `{"next":{"mode":"booked"},"mode":"booked"}`},
		{embedding{}, `{}`},
		{omitted[*bookingMode]{}, `{}`},
		{omitted[[]bookingMode]{}, `{}`},
		{omitted[urgency]{}, `{}`},
		{omitted[nameless]{}, `{}`},
	} {
		body, err := EncodeRequest(c.value)
		back := reflect.New(reflect.TypeOf(c.value))
		if err != nil || string(body) != c.want {
			t.Errorf("a %T is sent as %s, %v; want %s", c.value, body, err, c.want)
		} else if err := DecodeRequest(body, back.Interface()); err != nil || !reflect.DeepEqual(back.Elem().Interface(), c.value) {
			t.Errorf("%s is read as %#v, %v", body, back.Elem(), err)
		}
	}
}
