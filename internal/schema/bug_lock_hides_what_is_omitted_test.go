//go:build openbugs

package schema

import "testing"

func TestBugLockHidesWhatIsOmitted(t *testing.T) {
	beneathMethods := own[of[*lockedList[lineWithOptionalLimit]]]{of[*lockedList[lineWithOptionalLimit]]{lockedListOf(lineWithOptionalLimit{})}}
	if got, _ := fate(t, beneathMethods, new(own[of[*lockedList[lineWithLimit]]])); got == fits {
		t.Error("behind a lock, an omitted nil is read as zero")
	}
	enum := of[*lockedList[omitting[carriage]]]{lockedListOf(omitting[carriage]{})}
	_, _, data := saved(t, enum)
	if got, _ := fateOf(WithZeroNames(data, enum), new(of[*lockedList[omitting[laterCarriage]]])); got == fits {
		t.Error("behind a lock, an omitted enum is read as another")
	}
}
