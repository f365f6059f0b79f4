package frozen

import "testing"

// unshown has a field that gob stores, and that readers do not see.
type unshown[T any] struct {
	V T `json:"-"`
}

func TestBugDashTagHidesALostGobField(t *testing.T) {
	type (
		credit  struct{ Limit, Owed int }
		renamed struct{ Limit, Debt int }
		smaller struct{ Limit int }
		larger  struct{ Limit, Owed, Paid int }
	)
	owing := gobbed[of[credit]]{of[credit]{credit{5000, 900}}}
	wantFate(t, added, owing, new(gobbed[unshown[renamed]]))
	wantFate(t, added, owing, new(gobbed[unshown[smaller]]))
	wantFate(t, added, gobbed[of[[]of[*credit]]]{of[[]of[*credit]]{[]of[*credit]{{&credit{5000, 900}}}}}, new(gobbed[unshown[[]of[*smaller]]]))

	wantFate(t, fits, owing, new(gobbed[unshown[credit]]))
	wantFate(t, fits, owing, new(gobbed[unshown[larger]]))
	wantFate(t, fits, gobbed[of[credit]]{of[credit]{credit{Limit: 5000}}}, new(gobbed[unshown[smaller]]))
}
