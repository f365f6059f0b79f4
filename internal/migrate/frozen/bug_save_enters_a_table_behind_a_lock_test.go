package frozen

import (
	"encoding/json"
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

type lineWithOptionalLimit struct {
	Limit *int `json:",omitempty"`
}

func TestWalkBeneathALockLeavesATableAlone(t *testing.T) {
	defer clear(lockedRates)
	for i := range 20_000 {
		lockedRates[i] = rateCard{Name: "card"}
	}
	leavesTableAlone(t, &of[*lockedList[lineWithOptionalLimit]]{lockedListOf(lineWithOptionalLimit{})}, len(lockedRates))
}

type (
	lockedTariff struct {
		lock  sync.RWMutex
		rates map[int]rateCard
	}
	// A billWithATariff embeds the package's table, and is written as its lines.
	billWithATariff struct {
		mu sync.Mutex
		*lockedTariff
		lines []lineWithOptionalLimit
	}
)

var packageTariff = &lockedTariff{rates: map[int]rateCard{}}

func (b *billWithATariff) MarshalJSON() ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return json.Marshal(b.lines)
}

func (b *billWithATariff) UnmarshalJSON(data []byte) error {
	b.lockedTariff = packageTariff
	return json.Unmarshal(data, &b.lines)
}

// fillTariff returns how many entries it has made.
func fillTariff(t *testing.T) int {
	packageTariff.lock.Lock()
	defer packageTariff.lock.Unlock()
	for i := range 20_000 {
		packageTariff.rates[i] = rateCard{Name: "card"}
	}
	t.Cleanup(func() { clear(packageTariff.rates) })
	return len(packageTariff.rates)
}

func TestBugSaveEntersATableBehindALock(t *testing.T) {
	leavesTableAlone(t, &of[*billWithATariff]{&billWithATariff{lockedTariff: packageTariff, lines: []lineWithOptionalLimit{{}}}}, fillTariff(t))
}
