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
