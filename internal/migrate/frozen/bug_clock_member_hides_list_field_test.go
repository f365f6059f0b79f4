package frozen

import (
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
