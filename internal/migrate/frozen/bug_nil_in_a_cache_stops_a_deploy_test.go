//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"
)

// A bookWithATotal is written as its lines, and has a cache.
type bookWithATotal[T any] struct {
	lines []int
	Total T `json:"-"`
}

func (b bookWithATotal[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(b.lines) }
func (b *bookWithATotal[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &b.lines) }

func TestBugNilInACacheStopsADeploy(t *testing.T) {
	if got, err := fate(t, of[bookWithATotal[*int]]{bookWithATotal[*int]{lines: []int{1}}}, new(of[bookWithATotal[int]])); got != fits {
		t.Errorf("a sound change is refused: %v", err)
	}
}
