//go:build openbugs

package frozen

import "testing"

func TestBugLockHidesWhatIsOmitted(t *testing.T) {
	type lineWithLimit struct {
		Limit int `json:",omitempty"`
	}
	optional := of[*lockedList[lineWithOptionalLimit]]{lockedListOf(lineWithOptionalLimit{})}
	if got, _ := checkedFate(t, optional, new(of[*lockedList[lineWithLimit]])); got == fits {
		t.Error("behind a lock, an omitted nil is read as zero")
	}
	if got, _ := checkedFate(t, of[*lockedList[[]byte]]{lockedListOf([]byte("label"))}, new(of[*lockedList[string]])); got == fits {
		t.Error("behind a lock, bytes are read as text")
	}
	enum := of[*lockedList[omitting[carriage]]]{lockedListOf(omitting[carriage]{})}
	_, _, data := saved(t, enum)
	if got, _ := checkedFateOf(WithZeroNames(data, enum), new(of[*lockedList[omitting[laterCarriage]]])); got == fits {
		t.Error("behind a lock, an omitted enum is read as another")
	}
}
