//go:build openbugs

package frozen

import "testing"

// The second kind never had the field, but might have written the object that has it.
func TestBugFieldOfOneKindCannotBeDropped(t *testing.T) {
	stored := twoKinds[withRate, withoutRate]{[2]any{withRate{9, 3}, withoutRate{9}}}
	if got, err := fate(t, stored, new(twoKinds[droppedRate, withoutRate])); got != fits {
		t.Errorf("within a union, a field cannot be dropped: %v", err)
	}
}

func TestBugFieldOfAKindCannotBeDropped(t *testing.T) {
	if fateOfKind[droppedRate](t, withRate{9, 3}) != fits {
		t.Error("within a union, a field cannot be dropped")
	}
	type charge struct {
		Fee  int
		Rate *int     `json:",omitempty"`
		By   carriage `json:",omitempty"`
	}
	stored := []charge{{Rate: new(0)}, {By: 1}, {Rate: new(3)}}
	{
		type charge struct { // of the same name, as in the next release
			Fee      int
			Rate, By Dropped `json:",omitzero"`
		}
		if fateOfKind[charge](t, stored...) != fits {
			t.Error("within a union, a field that the stamp lists cannot be dropped")
		}
	}
	both := twoKinds[withRate, withRate]{[2]any{withRate{9, 3}, withRate{9, 4}}}
	wantFate(t, fits, both, new(twoKinds[droppedRate, droppedRate]))
}
