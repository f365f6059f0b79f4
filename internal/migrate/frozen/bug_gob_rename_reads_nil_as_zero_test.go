package frozen

import "testing"

func TestBugGobRenameReadsNilAsZero(t *testing.T) {
	type (
		before struct {
			Cents int
			Limit *int
		}
		renamed struct{ Cents, Max int }
		shorter struct{ Cents int }
	)
	wantFate(t, added, gobbed[before]{before{Cents: 9}}, new(gobbed[renamed]))
	wantFate(t, added, gobbed[[]before]{[]before{{Cents: 9}}}, new(gobbed[[]renamed]))
	wantFate(t, fits, gobbed[before]{before{Cents: 9}}, new(gobbed[shorter]))
}
