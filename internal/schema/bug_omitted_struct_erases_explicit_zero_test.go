package schema

import "testing"

func TestBugOmittedStructErasesExplicitZero(t *testing.T) {
	no, yes := of[*bool]{new(false)}, of[*bool]{new(true)}
	everywhere[zeroless[of[bool]]](t, added, zeroless[of[*bool]]{no})
	everywhere[zeroless[of[of[bool]]]](t, added, zeroless[of[of[*bool]]]{of[of[*bool]]{no}})
	everywhere[zeroless[of[bool]]](t, fits, zeroless[of[*bool]]{yes})
	wantFate(t, added, wired[of[*bool], int]{maxItems: no}, new(wired[of[bool], int]))
}
