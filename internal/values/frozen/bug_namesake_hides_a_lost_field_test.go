//go:build openbugs

package frozen

import "testing"

// entriesOf has an E and a taxedEntry, in interfaces.
type (
	entriesOf[E any] struct{ Entries [2]any }
	taxedEntry       struct{ Fee, Tax laneFee }
)

func (e *entriesOf[E]) MarshalBinary() ([]byte, error) {
	return (&gobbed[ownedBy[E, taxedEntry]]{ownedBy[E, taxedEntry]{e.Entries[0].(E), e.Entries[1].(taxedEntry)}}).MarshalBinary()
}

func (e *entriesOf[E]) UnmarshalBinary(form []byte) error {
	var read gobbed[ownedBy[E, taxedEntry]]
	err := read.UnmarshalBinary(form)
	e.Entries = [2]any{read.V.V, read.V.Owner}
	return err
}

func TestBugNamesakeInAnotherEntryHidesALostField(t *testing.T) {
	type untaxed struct{ Fee laneFee }
	entry := taxedEntry{laneFee{900, 1}, laneFee{189, 1}}
	if got, _ := checkedFate(t, entriesOf[taxedEntry]{[2]any{entry, entry}}, new(entriesOf[untaxed])); got == fits {
		t.Error("an old host drops the field of an entry")
	}
}

func TestBugNamesakeInAnElementHidesALostField(t *testing.T) {
	if got, _ := checkedFate(t, zipped[map[foreignLane]laneFee]{map[foreignLane]laneFee{{1, 1}: {900, 1}}}, new(zipped[map[portLane]laneFee])); got == fits {
		t.Error("an old host drops the field of a key")
	}
}
