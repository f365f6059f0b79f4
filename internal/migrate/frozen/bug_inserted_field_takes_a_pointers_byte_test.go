package frozen

import "testing"

// An optionalToll is stored as a flag and what is owed, while it has no legs. The next release has no flag, and a fee in its place.
type (
	optionalToll struct {
		Owed *byte
		Legs []struct{ Km byte }
	}
	feeForAFlag struct {
		Fee, Owed byte
		Legs      []struct{ Km byte }
	}
)

func (t *optionalToll) form() []byte     { return []byte{1, *t.Owed} }
func (t *optionalToll) read(form []byte) { t.Owed = &form[1] }
func (t *feeForAFlag) form() []byte      { return []byte{t.Fee, t.Owed} }
func (t *feeForAFlag) read(form []byte)  { t.Fee, t.Owed = form[0], form[1] }

func TestBugInsertedFieldTakesAPointersByte(t *testing.T) {
	if got, _ := checkedFate(t, handwritten[optionalToll]{optionalToll{Owed: new(byte(9))}}, new(handwritten[feeForAFlag])); got == fits {
		t.Error("a fee is made up from the flag of a pointer")
	}
}
