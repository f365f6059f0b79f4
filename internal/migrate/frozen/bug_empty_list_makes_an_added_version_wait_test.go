package frozen

import "testing"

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
