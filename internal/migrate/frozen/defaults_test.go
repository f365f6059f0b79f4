package frozen

import (
	"encoding/json"
	"reflect"
	"testing"
)

// vetted has an unmarshaler. toppedUp is its next release, which gives a zero the default, and worked always sets the field, as from a clock.
type (
	vetted[T any]   zeroless[T]
	toppedUp[T any] zeroless[T]
	worked[T any]   zeroless[T]
)

var theDefault any

func (v *vetted[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*zeroless[T])(v)) }

func (d *toppedUp[T]) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*zeroless[T])(d))
	if reflect.ValueOf(d.V).IsZero() {
		d.V = theDefault.(T)
	}
	return err
}

func (w *worked[T]) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*zeroless[T])(w))
	w.V = theDefault.(T)
	return err
}

func waitsForDefault[T any](t *testing.T, value T) {
	t.Helper()
	theDefault = value
	wantFate(t, added, vetted[T]{}, new(toppedUp[T]))
	wantFate(t, fits, vetted[T]{value}, new(toppedUp[T]))
	wantFate(t, fits, vetted[T]{}, new(worked[T]))
}

func TestBugDefaultAddedToAnUnmarshaler(t *testing.T) {
	waitsForDefault(t, 3)
	waitsForDefault(t, uint8(3))
	waitsForDefault(t, 0.5)
	waitsForDefault(t, "EUR")
	waitsForDefault(t, new(true))
	waitsForDefault(t, new(0))
	waitsForDefault(t, []string{"post"})
	theDefault = true
	wantFate(t, fits, vetted[bool]{}, new(worked[bool]))
}

// A tollWithLegs is stored as a version and what is owed, while it has no legs. The next release only adds fields: one for its version, and one in each leg.
type (
	tollWithLegs struct {
		Owed byte
		Legs []struct{ Km byte }
	}
	versionedLegs struct {
		Version, Owed byte
		Legs          []struct{ Km, Toll byte }
	}
)

func (t *tollWithLegs) form() []byte      { return []byte{1, t.Owed} }
func (t *tollWithLegs) read(form []byte)  { t.Owed = form[1] }
func (t *versionedLegs) form() []byte     { return []byte{t.Version, t.Owed} }
func (t *versionedLegs) read(form []byte) { t.Version, t.Owed = form[0], form[1] }

func TestBugEmptyListMakesAnAddedVersionWait(t *testing.T) {
	wantFate(t, fits, handwritten[tollWithLegs]{tollWithLegs{Owed: 9}}, new(handwritten[versionedLegs]))
}

// A fare is JSON behind a version. In the next release it has a currency, which is left out if it is empty.
type (
	fare struct {
		Cents int
		Port  string
	}
	fareInEuros struct {
		Cents    int
		Currency string `json:",omitzero"`
		Port     string
	}
)

func versionedJSON(v any) []byte {
	data, _ := json.Marshal(v)
	return append([]byte{1}, data...)
}

func (f *fare) form() []byte        { return versionedJSON(f) }
func (f *fareInEuros) form() []byte { return versionedJSON(f) }
func (f *fare) read(form []byte)    { _ = json.Unmarshal(form[1:], f) }

func (f *fareInEuros) read(form []byte) {
	f.Currency = "EUR"
	_ = json.Unmarshal(form[1:], f)
}

func TestBugGainedDefaultIsRefusedDespiteItsTag(t *testing.T) {
	wantFate(t, fits, handwritten[fare]{fare{500, "Oslo"}}, new(handwritten[fareInEuros]))
}

type plainTerms struct {
	AutoPay  bool   `json:",omitempty"`
	Currency string `json:",omitzero"`
	Limit    *int   `json:",omitempty"`
}

// checkedTerms and defaultTerms have one shape.
type (
	checkedTerms plainTerms
	defaultTerms plainTerms
	// mendedTerms has the other usual way to give a default.
	mendedTerms plainTerms
	// lateTerms works a field out from the clock.
	lateTerms plainTerms
)

func (c *checkedTerms) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*plainTerms)(c))
}

func (d *defaultTerms) UnmarshalJSON(data []byte) error {
	*d = defaultTerms{true, "EUR", new(0)}
	return json.Unmarshal(data, (*plainTerms)(d))
}

func (m *mendedTerms) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*plainTerms)(m))
	if m.Currency == "" {
		m.Currency = "EUR"
	}
	return err
}

func (l *lateTerms) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*plainTerms)(l))
	l.AutoPay = l.AutoPay || booksDays > *l.Limit
	return err
}

func TestBugNewDefaultReplacesAStoredZero(t *testing.T) {
	for _, stored := range []plainTerms{{false, "NOK", new(5)}, {true, "", new(5)}, {true, "NOK", nil}} {
		everywhere[defaultTerms](t, added, stored)
		everywhere[defaultTerms](t, added, checkedTerms(stored))
	}
	everywhere[mendedTerms](t, added, plainTerms{})
	everywhere[defaultTerms](t, fits, plainTerms{true, "NOK", new(5)})
	everywhere[defaultTerms](t, fits, struct{ AutoPay bool }{}) // the other fields are new
	wantFate(t, fits, lateTerms{Limit: new(booksDays)}, new(lateTerms))
}
