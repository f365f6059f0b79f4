package client_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// wantRead reads a node's value as an S. That must fail with an error that has some text, or succeed if that is empty.
func wantRead[S any](t *testing.T, value any, want string) {
	t.Helper()
	if got, err := readFrom[S](t, nodeTelling(value)); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("%#v is read as %#v, %v; want the error %q", value, got, err, want)
	}
}

type (
	within[T any] struct {
		In T `json:"in,omitzero"`
	}
	beside[T any] struct {
		In   T   `json:"in,omitzero"`
		Duty int `json:"duty"`
	}
	nullBeside[T any] struct {
		In   T   `json:"in"`
		Duty int `json:"duty"`
	}
	noted struct {
		Note string `json:"note,omitempty"`
	}
)

func TestOmittedPartHidesNoMovedField(t *testing.T) {
	const moved = `no field "cents"`
	wantRead[within[firstLedger]](t, beside[noted]{Duty: 900}, moved)
	wantRead[within[within[firstLedger]]](t, beside[within[noted]]{Duty: 900}, moved)
	wantRead[within[*firstLedger]](t, beside[*noted]{Duty: 900}, moved)
	wantRead[within[*firstLedger]](t, nullBeside[*noted]{Duty: 900}, moved)
	wantRead[within[[]firstLedger]](t, nullBeside[[]noted]{[]noted{}, 900}, moved)
	wantRead[within[map[string]firstLedger]](t, nullBeside[map[string]noted]{Duty: 900}, moved)

	wantRead[within[firstLedger]](t, beside[doubleLedger]{Duty: 900}, "")
	wantRead[within[[]firstLedger]](t, nullBeside[[]doubleLedger]{Duty: 900}, "")
	wantRead[within[firstLedger]](t, within[noted]{}, "")
	wantRead[within[[]firstLedger]](t, within[[]movedLedger]{}, "")
}

// These write what lies in them in a shape of their own.
type (
	unwrapped[T any] struct {
		V     T
		Valid bool
	}
	neverNull[T any] []T

	charge[T any]  interface{ kindOf(T) }
	charged[T any] struct{ Fee T }
	invoice[T any] struct{ Charge charge[T] }
)

func (u unwrapped[T]) MarshalJSON() ([]byte, error)  { return json.Marshal(u.V) }
func (u *unwrapped[T]) UnmarshalJSON(b []byte) error { return json.Unmarshal(b, &u.V) }
func (l neverNull[T]) MarshalJSON() ([]byte, error)  { return json.Marshal(append([]T{}, l...)) }
func (l *neverNull[T]) UnmarshalJSON(b []byte) error { return json.Unmarshal(b, (*[]T)(l)) }
func (charged[T]) kindOf(T)                          {}

func (i invoice[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"charge": map[string]any{"kind": "fee", "value": i.Charge}})
}

func (i *invoice[T]) UnmarshalJSON(b []byte) error {
	var read struct{ Charge struct{ Value charged[T] } }
	defer func() { i.Charge = read.Charge.Value }()
	return json.Unmarshal(b, &read)
}

// wantReadsWithin is [wantRead] for an S in each of those.
func wantReadsWithin[S, T any](t *testing.T, value T, want string) {
	t.Helper()
	actor.ByFields[unwrapped[S]]()
	actor.ByFields[neverNull[S]]()
	actor.ByFields[invoice[S]]()
	actor.Kinds(map[string]charge[S]{"fee": charged[S]{}})
	actor.Kinds(map[string]charge[T]{"fee": charged[T]{}})
	wantRead[unwrapped[S]](t, unwrapped[T]{value, true}, want)
	wantRead[within[neverNull[S]]](t, within[neverNull[T]]{neverNull[T]{value}}, want)
	wantRead[invoice[S]](t, invoice[T]{charged[T]{value}}, want)
}

func TestWrapperHidesNoRenamedField(t *testing.T) {
	wantReadsWithin[firstLedger](t, movedLedger{Balance: 900}, `no field "cents"`)
	wantReadsWithin[firstLedger](t, firstLedger{Cents: 900}, "")
	wantReadsWithin[firstLedger](t, doubleLedger{Balance: 900}, "")
	wantReadsWithin[firstLedger](t, noted{"n"}, "")
}

// mode has the names of some release.
type (
	mode[Release interface{ names() []string }] int

	bookedFirst struct{}
	draftLast   struct{}
	draftFirst  struct{}
)

func (bookedFirst) names() []string { return []string{"booked", "held"} }
func (draftLast) names() []string   { return []string{"booked", "held", "draft"} }
func (draftFirst) names() []string  { return []string{"draft", "booked", "held"} }

func (m mode[R]) MarshalText() ([]byte, error) { return []byte((*new(R)).names()[m]), nil }

func (m *mode[R]) UnmarshalText(text []byte) error {
	if *m = mode[R](slices.Index((*new(R)).names(), string(text))); *m < 0 {
		return fmt.Errorf("no mode %s", text)
	}
	return nil
}

func TestOmittedEnumIsNotReadByAnotherNumbering(t *testing.T) {
	const renumbered = "another name for 0"
	type mine = within[mode[bookedFirst]]
	type theirs = within[mode[draftFirst]]
	wantRead[mine](t, theirs{}, renumbered)
	wantRead[within[mine]](t, within[theirs]{}, renumbered)
	wantRead[within[[]mine]](t, within[[]theirs]{[]theirs{{1}, {}}}, renumbered)
	wantRead[within[[1]mode[bookedFirst]]](t, within[[1]mode[draftFirst]]{}, renumbered)
	wantRead[deriving[mine]](t, deriving[theirs]{}, renumbered)
	wantReadsWithin[mine](t, theirs{}, renumbered)

	wantRead[mine](t, mine{}, "")
	wantRead[mine](t, within[mode[draftLast]]{}, "")
	wantRead[mine](t, theirs{1}, "")
	wantRead[within[*mine]](t, within[*theirs]{}, "")
	wantRead[within[[]mine]](t, within[[]theirs]{}, "")
	wantReadsWithin[mine](t, within[mode[draftLast]]{}, "")
}

// seconds is written in a zone that is an hour east for each element of Zone, as if it were the local one.
type seconds[Zone any] int64

func (s seconds[Zone]) MarshalText() ([]byte, error) {
	return time.Unix(int64(s), 0).In(time.FixedZone("", 3600*reflect.TypeFor[Zone]().Len())).MarshalText()
}

func (s *seconds[Zone]) UnmarshalText(text []byte) error {
	var at time.Time
	defer func() { *s = seconds[Zone](at.Unix()) }()
	return at.UnmarshalText(text)
}

// lenientMode takes any name that it lacks for its 0.
type lenientMode int

func (lenientMode) MarshalText() ([]byte, error) { return []byte("booked"), nil }
func (*lenientMode) UnmarshalText([]byte) error  { return nil }

func TestOmittedZeroMayBeSpeltAnotherWay(t *testing.T) {
	wantRead[within[seconds[[0]int]]](t, within[seconds[[1]int]]{}, "")
	wantRead[within[lenientMode]](t, within[mode[draftFirst]]{}, "another name for 0")
}

// amount has the same JSON whatever its Go fields are.
type (
	amount[Parts any] struct{ Parts Parts }
	unitsAndCents     struct{ Units, Cents int }
	minorUnits        struct{ Minor int }
	splitAmount       unitsAndCents
	minorAmount       minorUnits
)

func (amount[Parts]) MarshalJSON() ([]byte, error) { return []byte(`"0.00"`), nil }
func (splitAmount) MarshalJSON() ([]byte, error)   { return []byte(`"0.00"`), nil }
func (minorAmount) MarshalJSON() ([]byte, error)   { return []byte(`{"Units":0,"Cents":0}`), nil }
func (*amount[Parts]) UnmarshalJSON([]byte) error  { return nil }
func (*splitAmount) UnmarshalJSON([]byte) error    { return nil }

func wantReadWhileOmitted[Mine, Theirs any](t *testing.T, want string) {
	t.Helper()
	wantRead[within[Mine]](t, within[Theirs]{}, want)
	wantRead[within[Mine]](t, beside[Theirs]{Duty: 900}, want)
	wantRead[within[within[Mine]]](t, beside[within[Theirs]]{Duty: 900}, want)
	wantRead[within[*Mine]](t, beside[*Theirs]{Duty: 900}, want)
	wantRead[within[*Mine]](t, nullBeside[*Theirs]{Duty: 900}, want)
	wantRead[within[[]Mine]](t, nullBeside[[]Theirs]{[]Theirs{}, 900}, want)
}

// Nothing says that their JSON is the same, so a field may have moved out of such a struct.
func TestOmittedMarshalerWithOtherGoFieldsFailsTheRead(t *testing.T) {
	actor.ByFields[splitAmount]()
	actor.ByFields[amount[unitsAndCents]]()
	wantReadWhileOmitted[splitAmount, amount[minorUnits]](t, "has no field")
	wantReadWhileOmitted[amount[unitsAndCents], amount[minorUnits]](t, "has no field")
	wantReadWhileOmitted[unitsAndCents, minorAmount](t, "has no field")
	wantReadWhileOmitted[splitAmount, splitAmount](t, "")
	wantReadWhileOmitted[unitsAndCents, splitAmount](t, "")

	wantRead[within[deriving[firstLedger]]](t, beside[deriving[noted]]{Duty: 900}, `no field "cents"`)
}
