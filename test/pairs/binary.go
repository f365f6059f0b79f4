package pairs

import (
	"slices"
	"strings"
)

// firstBinary is the first of the seeds that stand for a binary state whose structs have forms of their own, and lie in either of two packages.
const firstBinary = 1_000_000

// byteStrings are the leaves that are just their bytes in a handwritten form. One is read as another unchanged, which the oracle may take for a loss.
var byteStrings = []string{"string", "[]byte", "json.RawMessage", "json.Number", "net.IP"}

// newBinaryForm draws the form of a struct in such a state.
func (g *generator) newBinaryForm(t *typ) {
	t.form = pick(g, gob, packed, packed, packedHidden, packedHidden)
	if g.IntN(2) == 0 {
		t.inLibrary = true
	}
}

// settle makes a type one that compiles: the library cannot refer to the main package.
func (t *typ) settle() {
	for _, s := range t.structs() {
		for _, inner := range s.structs() {
			inner.inLibrary = inner.inLibrary || s.inLibrary
		}
	}
}

// binaryEdits are those that a release makes to such a state. To append and to move need no declaration, and so come more often.
var binaryEdits = func() (all []edit) {
	move := edit{"move", false, func(_ *generator, in *typ, _ *field) bool {
		in.inLibrary = !in.inLibrary
		return true
	}}
	for _, e := range edits {
		if e.name == "append" {
			all = append(all, e, e, e, move, move)
		} else if !slices.Contains([]string{"nest", "embed", "quote", "omit"}, e.name) {
			all = append(all, e)
		}
	}
	return all
}()

// packedMethods writes those of a handwritten form.
func (s *source) packedMethods(name string, selectors []string) {
	fields := "&v." + strings.Join(selectors, ", &v.")
	s.printf("func (v %s) MarshalBinary() ([]byte, error) { return play.Pack(%s) }", name, fields)
	s.printf("func (v *%s) UnmarshalBinary(data []byte) error { return play.Unpack(data, %s) }", name, fields)
}
