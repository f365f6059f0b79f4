package keelhaul

import (
	"runtime/debug"
	"testing"
)

func TestCollectorIsGivenLessThanTheBudget(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for budget, want := range map[int64]int64{96 << 20: 56 << 20, 768 << 20: 608 << 20, 1 << 30: 864 << 20, 4 << 30: 3808 << 20} {
		limitMemory(budget)
		if got := debug.SetMemoryLimit(-1) + reserveOutsideHeap(budget); got != want {
			t.Errorf("of %d MiB, the heap and the store may take %d, want %d", budget>>20, got>>20, want>>20)
		}
	}
}
