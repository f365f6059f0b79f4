package frozen

import "testing"

// A comparedBox has no digests. The next release appends a rate, which is 5 for earlier boxes.
type (
	comparedBox struct{ Scans byte }
	ratedBox    struct{ Scans, Daily byte }
)

func (b comparedBox) Equal(other comparedBox) bool { return b == other }
func (b ratedBox) Equal(other ratedBox) bool       { return b == other }

func (b *comparedBox) form() []byte     { return []byte{b.Scans} }
func (b *comparedBox) read(form []byte) { b.Scans = form[0] }
func (b *ratedBox) form() []byte        { return []byte{b.Scans, b.Daily} }
func (b *ratedBox) read(form []byte)    { *b = ratedBox{form[0], append(form, 5)[1]} }

func (b *comparedBox) MarshalBinary() ([]byte, error)    { return b.form(), nil }
func (b *comparedBox) UnmarshalBinary(form []byte) error { b.read(form); return nil }
func (b *ratedBox) MarshalBinary() ([]byte, error)       { return b.form(), nil }
func (b *ratedBox) UnmarshalBinary(form []byte) error    { b.read(form); return nil }

func TestBugEqualLetsAnOldHostEraseAZero(t *testing.T) {
	wantFate(t, added, ratedBox{1, 0}, new(comparedBox))
	wantFate(t, added, handwritten[ratedBox]{ratedBox{1, 0}}, new(handwritten[comparedBox]))
	wantFate(t, fits, comparedBox{1}, new(ratedBox))
}
