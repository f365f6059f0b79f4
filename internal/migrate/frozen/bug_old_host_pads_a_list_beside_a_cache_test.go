package frozen

import (
	"encoding/json"
	"testing"
)

// An indexedList is written as its elements.
type indexedList[T any] struct {
	elements []T
	index    map[string]int
}

func (l indexedList[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(l.elements) }
func (l *indexedList[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &l.elements) }

func TestBugOldHostPadsAListBesideACache(t *testing.T) {
	stored := indexedList[of[[]int]]{elements: []of[[]int]{{[]int{7}}}, index: map[string]int{}}
	if got, _ := checkedFate(t, of[indexedList[of[[]int]]]{stored}, new(of[indexedList[of[[3]int]]])); got == fits {
		t.Error("an old host pads a list")
	}
}
