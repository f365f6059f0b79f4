package frozen

import "reflect"

// Gaps are the signs that some JSON, though a type reads it without loss, was not written
// from that type: it lacks a field that the type always writes, or has one that it never
// does. They tell the forms of a type apart where the field that was renamed has no value.
type Gaps map[gap]bool

type gap struct {
	depth int
	name  string
	how   how
}

func (f *fitting) gap(below int, name string, how how) {
	if f.gaps != nil {
		f.gaps[gap{f.dec.StackDepth() + below, name, how}] = true
	}
}

// Weigh is [Decode], and also returns the gaps.
func Weigh(data []byte, into any) (Gaps, error) {
	gaps := Gaps{}
	return gaps, targetOf(into).decodeStored(data, into, gaps)
}

// Fewer reports whether these gaps make a type the likelier writer. A type cannot have written a member that
// it lacks, but any that has gained a field since has a gap for that. Otherwise other must have all of these, and more.
func (g Gaps) Fewer(other Gaps) bool {
	if g.lacksAny() != other.lacksAny() {
		return other.lacksAny()
	}
	for gap := range g {
		if !other[gap] {
			return false
		}
	}
	return len(g) < len(other)
}

func (g Gaps) lacksAny() bool {
	for gap := range g {
		if gap.how == lacking {
			return true
		}
	}
	return false
}

// Equal reports whether two pointers of one type point to values that are as good as each other once saved.
func Equal(a, b any) bool {
	return (&comparison{}).compare(reflect.ValueOf(a).Elem(), reflect.ValueOf(b).Elem()) == nil
}
