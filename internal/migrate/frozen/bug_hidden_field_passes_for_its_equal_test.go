package frozen

import "testing"

func TestBugHiddenFieldPassesForItsEqual(t *testing.T) {
	type (
		before struct{ Paid bool }
		after  struct {
			Paid    bool
			Suspect bool `json:"-"`
		}
	)
	wantFate(t, added, gobbed[after]{after{true, true}}, new(gobbed[before]))
	wantFate(t, added, gobbed[[]after]{[]after{{}, {true, true}}}, new(gobbed[[]before]))
	wantFate(t, fits, gobbed[after]{after{Paid: true}}, new(gobbed[before]))
}
