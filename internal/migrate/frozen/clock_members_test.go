package frozen

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
)

// Three releases of a line.
type (
	dueLine struct {
		Name  string
		Cents int `json:",omitempty"`
	}
	paidLine struct {
		Name  string
		Cents int `json:",omitempty"`
		Paid  int
	}
	unpaidLine struct {
		Name  string
		Cents int     `json:",omitempty"`
		Paid  Dropped `json:",omitzero"`
	}
)

// ticking shows each element with an age that is never the same twice.
type ticking[T any] struct{ Lines []T }

func (k ticking[T]) MarshalJSON() ([]byte, error) {
	var lines []any
	for _, line := range k.Lines {
		data, _ := json.Marshal(line)
		lines = append(lines, json.RawMessage(fmt.Sprintf(`%s,"Age":%d}`, data[:len(data)-1], seals.Add(1))))
	}
	return json.Marshal(map[string]any{"Lines": lines})
}

func (k *ticking[T]) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*struct{ Lines []T })(k))
}

func TestBugClockMemberHidesListField(t *testing.T) {
	paid := ticking[paidLine]{[]paidLine{{"a", 9, 5}, {"b", 0, 7}}}
	reread(t, paid, new(ticking[paidLine]), "")
	reread(t, paid, new(ticking[unpaidLine]), "")
	reread(t, paid, new(ticking[dueLine]), `no field for the stored "Paid"`)
	reread(t, paid, new(ticking[struct{ Name, Amount string }]), "renamed")
	reread(t, ticking[dueLine]{[]dueLine{{"a", 9}, {"b", 0}}}, new(ticking[paidLine]), "")
}

// byName is a map that is written as a list, in any order.
type byName[T any] map[string]T

func (b byName[T]) MarshalJSON() ([]byte, error) { return json.Marshal(slices.Collect(maps.Values(b))) }

func (b *byName[T]) UnmarshalJSON(data []byte) error {
	var (
		names  []struct{ Name string }
		values []T
	)
	err := errors.Join(json.Unmarshal(data, &names), json.Unmarshal(data, &values))
	*b = byName[T]{}
	for i := range values {
		(*b)[names[i].Name] = values[i]
	}
	return err
}

func linesByName[T any](n int, line func(name string, i int) T) byName[T] {
	lines := byName[T]{}
	for i := range n {
		lines[fmt.Sprint("line ", i)] = line(fmt.Sprint("line ", i), i)
	}
	return lines
}

func TestBugListInMapOrderHidesNewField(t *testing.T) {
	type painted struct {
		Name  string
		Paint string
	}
	for _, n := range []int{1, 5, 200} {
		paid := linesByName(n, func(name string, i int) paidLine { return paidLine{name, i % 3, 5} })
		reread(t, paid, new(byName[paidLine]), "")
		reread(t, paid, new(byName[dueLine]), `no field for the stored "Paid"`)
		reread(t, linesByName(n, func(name string, i int) dueLine { return dueLine{name, i % 3} }), new(byName[paidLine]), "")
		reread(t, linesByName(n, func(name string, i int) painted { return painted{name, []string{"blue", "red"}[min(i, 1)]} }), new(byName[struct {
			Name  string
			Paint colour
		}]), "as another")
	}
}

// As time passes, the members from the clock take each other's values.
func TestListInMapOrderWithClockMembersStopsNoActor(t *testing.T) {
	for _, n := range []int{2, 7, 100} {
		lines := linesByName(n, func(name string, i int) shownLine { return shownLine{name, i % 3, i, i%2 == 0} })
		readADayLater(t, &lines)
		rota := linesByName(n, func(name string, i int) rotaLine { return rotaLine{name, i, n} })
		readADayLater(t, &rota)
	}
}

type rotaLine struct {
	Name      string
	First, Of int
}

func (r rotaLine) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Name": r.Name, "First": r.First, "Of": r.Of, "Place": (r.First + booksDays) % r.Of})
}

func (r *rotaLine) UnmarshalJSON(data []byte) error {
	type plain rotaLine
	return json.Unmarshal(data, (*plain)(r))
}

func TestBugDroppedFieldInListFormStopsActor(t *testing.T) {
	for _, n := range []int{1, 20} {
		reread(t, linesByName(n, func(name string, i int) paidLine { return paidLine{name, i, 5} }), new(byName[unpaidLine]), "")
	}
	reread(t, []paidLine{{"a", 9, 5}}, new(own[[]unpaidLine]), "")

	type both[T, U any] struct {
		First  T
		Second U
	}
	reread(t, both[paidLine, paidLine]{}, new(own[both[unpaidLine, fee]]), "renamed")
}

// salted stands for a type that encrypts itself: its text is never the same twice, and shows no members.
type salted[T any] struct{ Secret T }

func (s salted[T]) MarshalText() ([]byte, error) {
	data, err := json.Marshal(s.Secret)
	return fmt.Appendf(nil, "%d:%s", seals.Add(1), data), err
}

func (s *salted[T]) UnmarshalText(text []byte) error {
	_, data, _ := bytes.Cut(text, []byte(":"))
	return json.Unmarshal(data, &s.Secret)
}

func TestBugEncryptedPartHidesNewField(t *testing.T) {
	everywhere[of[salted[dueLine]]](t, added, of[salted[paidLine]]{salted[paidLine]{paidLine{"a", 9, 5}}})
	everywhere[of[salted[unpaidLine]]](t, fits, of[salted[paidLine]]{salted[paidLine]{paidLine{"a", 9, 5}}})
	everywhere[of[salted[paidLine]]](t, fits, of[salted[dueLine]]{salted[dueLine]{dueLine{"a", 9}}})

	type grown struct {
		V    salted[int]
		Paid int `json:",omitzero"`
	}
	everywhere[of[salted[int]]](t, fits, grown{})
	type paidLater struct {
		dueLine
		Paid int `json:",omitzero"`
	}
	wantFate(t, fits, ticking[paidLater]{make([]paidLater, 2)}, new(ticking[dueLine]))
}

// A crossing is stored as its two ports. A later release writes them in the order in which they are visited.
type (
	ports    struct{ Low, High byte }
	crossing struct {
		ports
		Back bool `json:"-"`
	}
)

func (p *ports) form() []byte        { return []byte{p.Low, p.High} }
func (p *ports) read(form []byte)    { *p = ports{min(form[0], form[1]), max(form[0], form[1])} }
func (r *crossing) read(form []byte) { r.ports.read(form); r.Back = form[0] > form[1] }

func (r *crossing) form() []byte {
	if r.Back {
		return []byte{r.High, r.Low}
	}
	return r.ports.form()
}

func TestBugStoredFieldPassesForACache(t *testing.T) {
	for what, c := range map[string][2]any{
		"a spare bit within a cipher": {enciphered[insuredStatus]{insuredStatus{true, 2}}, new(enciphered[paidStatus])},
		"the order of a form":         {handwritten[crossing]{crossing{ports{1, 2}, true}}, new(handwritten[ports])},
	} {
		if got, _ := checkedFate(t, c[0], c[1]); got == fits {
			t.Errorf("an old host drops %s", what)
		}
	}
}

// A tickingAccount's clock is so fine that it differs between any two writings.
type tickingAccount struct{ Cents int }

var ticks int64 = 946_000_000

func (a *tickingAccount) MarshalBinary() ([]byte, error) {
	ticks++
	return (&paidAccount{a.Cents, ticks}).MarshalBinary()
}

func (a *tickingAccount) UnmarshalBinary(form []byte) error {
	return (*timedAccount)(a).UnmarshalBinary(form)
}

func TestBugStoredTimePassesForANonce(t *testing.T) {
	if got, _ := checkedFate(t, paidAccount{900, 915_000_000}, new(tickingAccount)); got == fits {
		t.Error("an old host replaces a stored time")
	}
}

// A paidAccount's form is a timedAccount's, but says when it was paid, and not when it was saved.
type paidAccount struct {
	Cents  int
	PaidAt int64 `json:"-"`
}

func (a *paidAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[timedAccountForm]{timedAccountForm{Cents: a.Cents, Seconds: a.PaidAt}}).MarshalBinary()
}

func (a *paidAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[timedAccountForm]
	err := read.UnmarshalBinary(form)
	*a = paidAccount{read.V.Cents, read.V.Seconds}
	return err
}

func TestBugStoredTimePassesForTheClock(t *testing.T) {
	fatesADayLater(t, added, paidAccount{900, 915_000_000}, new(timedAccount))
}
