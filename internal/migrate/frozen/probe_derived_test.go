package frozen

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
)

func readADayLater[T any](t *testing.T, state *T) *T {
	t.Helper()
	data, err := EncodeState(state)
	if err != nil {
		t.Fatal(err)
	}
	booksDays++
	back := new(T)
	if err := DecodeState(data, back); err != nil {
		t.Errorf("a day later a %T cannot be read: %v", state, err)
	}
	return back
}

// agedDues works out an array from the clock.
type agedDues struct {
	Owed uint32
	Ages [3]int
}

func (a *agedDues) MarshalBinary() ([]byte, error) { return putWords(a.Owed) }

func (a *agedDues) UnmarshalBinary(data []byte) error {
	*a = agedDues{word(data, 0), [3]int{booksDays}}
	return nil
}

func TestDerivedArrayStopsNoActor(t *testing.T) {
	readADayLater(t, &agedDues{900, [3]int{booksDays}})
}

// Two releases of a rate. The second reads its sign the other way round.
type (
	signedRate  struct{ Rate float32 }
	negatedRate signedRate
)

func (r *signedRate) MarshalBinary() ([]byte, error)  { return putWords(math.Float32bits(r.Rate)) }
func (r *negatedRate) MarshalBinary() ([]byte, error) { return putWords(math.Float32bits(-r.Rate)) }

func (r *signedRate) UnmarshalBinary(data []byte) error {
	r.Rate = math.Float32frombits(word(data, 0))
	return nil
}

func (r *negatedRate) UnmarshalBinary(data []byte) error {
	r.Rate = -math.Float32frombits(word(data, 0))
	return nil
}

func TestNoStoredFloatPassesForDerived(t *testing.T) {
	for _, rate := range []float32{0.5, -0.5, 1, -1, 1e30} {
		data, err := EncodeState(&signedRate{rate})
		wantError(t, rate, err, "")
		wantError(t, rate, DecodeState(data, new(negatedRate)), "as another value")
	}
}

// shownLine adds members for its readers, from the clock and from its fields.
type (
	shownLine plainLine
	plainLine struct {
		Name  string `json:"name"`
		Cents int    `json:"cents,omitempty"`
		Due   int    `json:"due"`
		Paid  bool   `json:"paid,omitempty"`
	}
)

func (l shownLine) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		plainLine
		Age   int    `json:"age"`
		Late  bool   `json:"late"`
		Label string `json:"label"`
	}{plainLine(l), booksDays - l.Due, !l.Paid && booksDays%2 == 0, fmt.Sprint(l.Name, " on day ", booksDays)})
}

func (l *shownLine) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*plainLine)(l)) }

func TestDerivedMembersInEveryElementStopNoActor(t *testing.T) {
	type invoice struct {
		Lines  []shownLine
		ByName map[string]shownLine
	}
	for _, lines := range []int{1, 5, 300} {
		was := invoice{ByName: map[string]shownLine{}}
		for i := range lines {
			l := shownLine{fmt.Sprint("line ", i), i % 3, i, i%2 == 1}
			was.Lines, was.ByName[l.Name] = append(was.Lines, l), l
		}
		for range 2 {
			if is := readADayLater(t, &was); !t.Failed() && fmt.Sprint(*is) != fmt.Sprint(was) {
				t.Errorf("%d lines are read as others", lines)
			}
		}
	}
}

// payment writes the place of its means in a list that depends on the release, and 0 for any that is not there.
type payment[T comparable] struct{ Means T }

var meansOfPayment []any

func (p *payment[T]) MarshalBinary() ([]byte, error) {
	return []byte{byte(max(0, slices.Index(meansOfPayment, any(p.Means))))}, nil
}

func (p *payment[T]) UnmarshalBinary(data []byte) error {
	p.Means = meansOfPayment[data[0]].(T)
	return nil
}

// readSwapped saves one means, and reads it in a release where that has changed places with another.
func readSwapped[T comparable](t *testing.T, one, other T) error {
	meansOfPayment = []any{one, other}
	data, err := EncodeState(&payment[T]{one})
	wantError(t, "saving", errors.Join(err, DecodeState(data, new(payment[T]))), "")
	meansOfPayment = []any{other, one}
	return DecodeState(data, new(payment[T]))
}

func TestNoEnumInABinaryFormPassesForDerived(t *testing.T) {
	wantError(t, "upwards", readSwapped(t, 1, 2), `"Means"`)
	wantError(t, "downwards", readSwapped[uint8](t, 1, 0), `"Means"`)
}

// optionalPayment writes a nil as it does an unknown means.
type optionalPayment struct{ Means *int }

func (p *optionalPayment) form() []byte {
	form, _ := (&payment[int]{*cmp.Or(p.Means, new(int))}).MarshalBinary()
	return form
}

func (p *optionalPayment) read(form []byte) { p.Means = new(meansOfPayment[form[0]].(int)) }

func TestNoEnumInAnArrayOrBehindAPointerPassesForDerived(t *testing.T) {
	wantError(t, "in an array", readSwapped(t, [2]int{1, 1}, [2]int{2, 2}), `"Means"`)

	meansOfPayment = []any{1, 2}
	data, err := EncodeState(&handwritten[optionalPayment]{optionalPayment{new(1)}})
	wantError(t, "saving", err, "")
	meansOfPayment = []any{2, 1}
	wantError(t, "behind a pointer", DecodeState(data, new(handwritten[optionalPayment])), `Means"`)
}

// payments is a list of those.
type payments struct{ All []payment[int16] }

func (p *payments) MarshalBinary() (form []byte, err error) {
	for _, one := range p.All {
		data, _ := one.MarshalBinary()
		form = append(form, data...)
	}
	return form, nil
}

func (p *payments) UnmarshalBinary(data []byte) error {
	p.All = make([]payment[int16], len(data))
	for i := range data {
		_ = p.All[i].UnmarshalBinary(data[i:])
	}
	return nil
}

func TestNoSparseEnumInABinaryFormPassesForDerived(t *testing.T) {
	numbers := []int{0, 10, 20, -300, 4711, 65536}
	for _, one := range numbers {
		for _, other := range numbers {
			if one != other {
				wantError(t, [2]int{one, other}, readSwapped(t, one, other), `"Means"`)
			}
		}
	}
	wantError(t, "a byte", readSwapped[uint8](t, 200, 100), `"Means"`)

	meansOfPayment = []any{int16(100), int16(200)}
	data, err := EncodeState(&payments{slices.Repeat([]payment[int16]{{100}}, 1000)})
	slices.Reverse(meansOfPayment)
	wantError(t, "in a list", errors.Join(err, DecodeState(data, new(payments))), `"All.Means"`)
}
