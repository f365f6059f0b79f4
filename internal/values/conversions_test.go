package values

import (
	"errors"
	"testing"
)

func TestConvertedValueWaitsForARelativeOfTheEarlierType(t *testing.T) {
	type noted struct {
		V    int
		Note string
	}
	for _, c := range []struct {
		name                  string
		written, from, reader any
	}{
		{"a field was added after a rollback", of[int]{-1}, of[*int]{}, two[*int, string]{}},
		{"the reader is from before a field that was folded in", noted{V: 2200}, two[int, bool]{}, of[int]{}},
	} {
		if got, err := load(t, save(t, c.written, c.from), c.reader); !errors.As(err, new(Misfit)) {
			t.Errorf("%s: got %+v, and the error %v", c.name, got, err)
		}
		if misfits, _ := Compare(codecOf(t, c.written, c.from).Schema(), codecOf(t, c.reader).Schema()); misfits == nil {
			t.Errorf("%s: the gate sees nothing", c.name)
		}
	}
}

func TestValueIsNotConvertedAgainWhenItsEarlierTypeChanges(t *testing.T) {
	type (
		narrow = two[int, of[int]]
		wide   = two[int, struct{ V, Length, Height int }]
		noted  struct {
			V    int
			Note string
		}
		renamed struct{ Kilos int }
	)
	for _, c := range []struct {
		name           string
		writer, reader []any // the present type, and those that it is converted from
		want           bool
	}{
		{"a struct within it grew", []any{of[int]{}, narrow{}}, []any{noted{}, wide{}}, waits},
		{"or shrank", []any{of[int]{}, wide{}}, []any{noted{}, narrow{}}, waits},
		{"beside an undeclared rename", []any{of[int]{}, narrow{}}, []any{renamed{}, wide{}}, waits},
		{"it grew into the present type", []any{wide{}, narrow{}}, []any{wide{}, wide{}}, waits},
		{"it was kept as it was", []any{of[int]{}, narrow{}}, []any{noted{}, narrow{}}, reads},
		{"the writer's type has its own conversion", []any{of[int]{}, narrow{}}, []any{noted{}, wide{}, of[int]{}}, reads},
	} {
		data, reader := save(t, c.writer[0], c.writer[1:]...), codecOf(t, c.reader[0], c.reader[1:]...)
		if err := reader.Fits(data); (err == nil) != c.want || err != nil && !errors.As(err, new(Misfit)) {
			t.Errorf("%s: got the error %v", c.name, err)
		}
		misfits, _ := Compare(codecOf(t, c.writer[0], c.writer[1:]...).Schema(), reader.Schema())
		if refused := len(misfits) > 0 && misfits[0].Refused; refused == c.want {
			t.Errorf("%s: the gate sees %v", c.name, misfits)
		}
	}
}

func TestFormThatIsJustTheWritersReadsItsValues(t *testing.T) {
	type (
		text    = two[string, int]
		named   = two[port, int]
		renamed struct {
			V      port
			Amount int
		}
	)
	data := save(t, named{V: "OSL"}, text{})
	for name, reader := range map[string][]any{ // the last is the writer's
		"a conversion back":                {text{}, named{}},
		"the same, beside the first":       {text{}, text{}, named{}},
		"the next conversion":              {renamed{}, text{}, named{}},
		"the same, with the first retired": {renamed{}, named{}},
	} {
		c := codecOf(t, reader[0], reader[1:]...)
		forms, _ := c.Forms(data)
		misfits, _ := Compare(codecOf(t, named{}, text{}).Schema(), c.Schema())
		if err := c.Fits(data); len(forms) != 1 || forms[0] != len(reader)-1 || err != nil || misfits != nil {
			t.Errorf("%s: got the forms %v, the error %v, and for the gate %v", name, forms, err, misfits)
		}
	}
}
