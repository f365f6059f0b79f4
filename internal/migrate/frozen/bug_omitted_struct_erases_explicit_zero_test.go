package frozen

import (
	"encoding/json"
	"testing"
)

func TestBugOmittedStructErasesExplicitZero(t *testing.T) {
	no, yes := of[*bool]{new(false)}, of[*bool]{new(true)}
	everywhere[zeroless[of[bool]]](t, added, zeroless[of[*bool]]{no})
	everywhere[zeroless[of[of[bool]]]](t, added, zeroless[of[of[*bool]]]{of[of[*bool]]{no}})
	everywhere[zeroless[of[bool]]](t, fits, zeroless[of[*bool]]{yes})
	wantFate(t, added, wired[of[*bool], int]{maxItems: no}, new(wired[of[bool], int]))
}

// The struct is read with null in it, and is zero only once its raw JSON is nil again.
func TestOmittedStructOfRawJSONErasesNoPointer(t *testing.T) {
	type doc = of[json.RawMessage]
	everywhere[zeroless[doc]](t, added, zeroless[*doc]{&doc{}})
	wantFate(t, added, wired[int, *doc]{1, &doc{}}, new(wired[int, doc]))
	everywhere[of[doc]](t, fits, of[*doc]{&doc{}})
	everywhere[zeroless[doc]](t, fits, zeroless[*doc]{&doc{[]byte(" 1")}})
}
