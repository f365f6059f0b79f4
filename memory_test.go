package keelhaul

import (
	"runtime/debug"
	"testing"

	"github.com/keelhaul/keelhaul/internal/node"
)

func TestCollectorIsGivenLessThanTheBudget(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for budget, want := range map[int64]int64{node.MinMemory: 40 << 20, 256 << 20: 192 << 20, 1 << 30: 928 << 20, 4 << 30: 3808 << 20} {
		limitMemory(budget)
		if got := debug.SetMemoryLimit(-1) + reserveOutsideHeap(budget); got != want {
			t.Errorf("of %d MiB, the heap and the store may take %d, want %d", budget>>20, got>>20, want>>20)
		}
	}
}
