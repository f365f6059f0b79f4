package frozen

import (
	"encoding/gob"
	"reflect"
	"testing"
)

// An entryOf has an E in an interface. Its form is the E alone, as if each release had registered its own under one name.
type entryOf[E any] struct{ Entry any }

func (e *entryOf[E]) MarshalBinary() ([]byte, error) {
	return (&gobbed[E]{e.Entry.(E)}).MarshalBinary()
}

func (e *entryOf[E]) UnmarshalBinary(form []byte) error {
	var read gobbed[E]
	err := read.UnmarshalBinary(form)
	e.Entry = read.V
	return err
}

func wantFateOfEntry[Reader, Writer any](t *testing.T, want int, entry Writer) {
	t.Helper()
	wantFate(t, want, entryOf[Writer]{entry}, new(entryOf[Reader]))
}

func TestBugGobInterfaceHidesALostAmount(t *testing.T) {
	type (
		charge  struct{ Fee laneFee }
		taxed   struct{ Fee, Tax laneFee }
		renamed struct {
			Price laneFee
			Note  string
		}
		noted struct {
			Fee  laneFee
			Note string
		}
	)
	wantFateOfEntry[charge](t, added, taxed{laneFee{900, 1}, laneFee{189, 1}})
	wantFateOfEntry[renamed](t, added, noted{laneFee{900, 1}, "paid"})
	wantFateOfEntry[ownedBy[int, int]](t, added, ownedBy[int, *int]{900, nil})

	wantFateOfEntry[charge](t, fits, taxed{Fee: laneFee{900, 1}})
	wantFateOfEntry[taxed](t, fits, charge{laneFee{900, 1}})
}

func TestEntriesOfSeveralTypesMayShareAName(t *testing.T) {
	entries := []any{ownedBy[laneFee, *int]{laneFee{900, 1}, nil}, ownedBy[int, int]{5, 0}}
	for _, entry := range entries {
		gob.RegisterName(reflect.TypeOf(entry).String(), entry)
	}
	wantFate(t, fits, gobbed[[]any]{entries}, new(gobbed[[]any]))
}
