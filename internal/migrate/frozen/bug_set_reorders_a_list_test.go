package frozen

import "testing"

func TestBugSetReordersAList(t *testing.T) {
	// A set is written in any order. With so many stops, that is never the stored one.
	var route []string
	for stop := 'z'; stop >= 'a'; stop-- {
		route = append(route, string(stop))
	}
	if got, _ := checkedFate(t, of[[]string]{route}, new(of[set])); got == fits {
		t.Error("an old host reorders a list")
	}
}
