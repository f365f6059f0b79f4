package schema

import (
	"encoding/json"
	"reflect"
	"sync"
	"testing"
)

// A lockedList is written as its elements. Its unmarshaler attaches a table that other goroutines write.
type lockedList[T any] struct {
	mu       sync.Mutex
	elements []T
	rates    map[int]rateCard
}

var lockedRates = map[int]rateCard{}

func lockedListOf[T any](elements ...T) *lockedList[T] {
	return &lockedList[T]{elements: elements, rates: lockedRates}
}

func (l *lockedList[T]) MarshalJSON() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return json.Marshal(l.elements)
}

func (l *lockedList[T]) UnmarshalJSON(data []byte) error {
	l.rates = lockedRates
	return json.Unmarshal(data, &l.elements)
}

type (
	lineWithLimit struct {
		Limit int `json:",omitempty"`
	}
	lineWithOptionalLimit struct {
		Limit *int `json:",omitempty"`
	}
)

func TestBugLockHidesANil(t *testing.T) {
	type (
		optional = of[*lockedList[lineWithOptionalLimit]]
		plain    = of[*lockedList[lineWithLimit]]
	)
	wantFate(t, added, optional{lockedListOf(lineWithOptionalLimit{})}, new(plain))
	wantFate(t, fits, optional{lockedListOf(lineWithOptionalLimit{new(3)})}, new(plain))
	wantFate(t, fits, plain{lockedListOf(lineWithLimit{})}, new(optional))
}

func TestBugLockHidesARetypedString(t *testing.T) {
	wantFate(t, lost, of[*lockedList[[]byte]]{lockedListOf([]byte("label"))}, new(of[*lockedList[string]]))
}

func TestWalkBeneathALockLeavesATableAlone(t *testing.T) {
	defer clear(lockedRates)
	for i := range 20_000 {
		lockedRates[i] = rateCard{Name: "card"}
	}
	leavesTableAlone(t, &of[*lockedList[lineWithOptionalLimit]]{lockedListOf(lineWithOptionalLimit{})}, len(lockedRates))
}

// A lockedLines has methods that leave the names as they are.
type lockedLines[T any] struct {
	mu    sync.Mutex
	Lines []T
}

func (l *lockedLines[T]) MarshalJSON() ([]byte, error) {
	type plain lockedLines[T]
	l.mu.Lock()
	defer l.mu.Unlock()
	return json.Marshal((*plain)(l))
}

func (l *lockedLines[T]) UnmarshalJSON(data []byte) error {
	type plain lockedLines[T]
	return json.Unmarshal(data, (*plain)(l))
}

func TestFormerZeroBeneathALockIsRolledBack(t *testing.T) {
	before := of[*lockedLines[lineWithLimit]]{&lockedLines[lineWithLimit]{Lines: []lineWithLimit{{}}}}
	after := of[*lockedLines[lineWithOptionalLimit]]{&lockedLines[lineWithOptionalLimit]{Lines: []lineWithOptionalLimit{{}}}}
	_, _, old := saved(t, before)
	_, _, data := saved(t, after)
	wantError(t, "the rollback", Decode(Replacing(old, data, reflect.TypeOf(after)), &before), "")
}
