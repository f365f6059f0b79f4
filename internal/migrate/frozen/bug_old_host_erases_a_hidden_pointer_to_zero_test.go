package frozen

import (
	"encoding/gob"
	"testing"
)

// withheld has a field that gob stores, and readers are not shown.
type withheld[T any] struct {
	Credit T `json:"-"`
}

type frozenCredit struct{ Days int }

func TestBugOldHostErasesAHiddenPointerToZero(t *testing.T) {
	gob.Register(frozenCredit{})
	oldHostWith(t, added, &of[int]{})
	oldHostWith(t, added, []of[int]{{}})
	oldHostWith(t, added, map[of[int]]of[int]{{}: {}})
	oldHostWith[any](t, added, frozenCredit{})
	oldHostWith(t, fits, (*of[int])(nil))
	oldHostWith(t, fits, of[int]{})
}

func oldHostWith[Gained any](t *testing.T, want int, gained Gained) {
	t.Helper()
	type later = withheld[ownedBy[int, Gained]]
	wantFate(t, want, gobbed[later]{later{ownedBy[int, Gained]{900, gained}}}, new(gobbed[withheld[of[int]]]))
}
