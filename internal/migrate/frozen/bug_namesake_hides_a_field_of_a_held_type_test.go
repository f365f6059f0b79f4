package frozen

import "testing"

// anyPort lets a struct that is declared in a function be a key in JSON.
type anyPort struct{}

func (anyPort) MarshalText() ([]byte, error) { return []byte("port"), nil }

// besideTaxed has an E and an entry with a tax, in interfaces.
type besideTaxed[E any] struct{ Entries [2]any }

type dutiable struct{ Fee, Tax laneFee }

func (b *besideTaxed[E]) MarshalBinary() ([]byte, error) {
	return (&gobbed[ownedBy[E, dutiable]]{ownedBy[E, dutiable]{b.Entries[0].(E), b.Entries[1].(dutiable)}}).MarshalBinary()
}

func (b *besideTaxed[E]) UnmarshalBinary(form []byte) error {
	var read gobbed[ownedBy[E, dutiable]]
	err := read.UnmarshalBinary(form)
	b.Entries = [2]any{read.V.V, read.V.Owner}
	return err
}

func TestBugNamesakeHidesAFieldOfAHeldType(t *testing.T) {
	type (
		entry struct{ Fee laneFee }
		lane  struct {
			anyPort
			Port int
		}
		oldEntry = entry
		oldLane  = lane
	)
	fee := laneFee{900, 1}
	other := dutiable{fee, fee}
	{
		type ( // of the same names, as in the next release
			entry struct{ Fee, Tax laneFee }
			lane  struct {
				anyPort
				Port, Currency int
			}
		)
		wantFateFromVersion10(t, added, besideTaxed[entry]{[2]any{entry{fee, fee}, other}}, new(besideTaxed[oldEntry]))
		wantFateFromVersion10(t, added, zipped[map[lane]laneFee]{map[lane]laneFee{{Port: 1, Currency: 1}: fee}}, new(zipped[map[oldLane]laneFee]))

		// Nothing is lost by these.
		wantFateFromVersion10(t, fits, besideTaxed[entry]{[2]any{entry{Fee: fee}, other}}, new(besideTaxed[oldEntry]))
		wantFateFromVersion10(t, fits, besideTaxed[oldEntry]{[2]any{oldEntry{fee}, other}}, new(besideTaxed[entry]))
		wantFateFromVersion10(t, fits, zipped[map[lane]laneFee]{map[lane]laneFee{{Port: 1}: fee}}, new(zipped[map[oldLane]laneFee]))
		wantFateFromVersion10(t, fits, zipped[map[oldLane]laneFee]{map[oldLane]laneFee{{Port: 1}: fee}}, new(zipped[map[lane]laneFee]))
	}
}
