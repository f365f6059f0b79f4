package process

import (
	"runtime/debug"
	"testing"
)

func TestCollectorIsGivenLessThanTheBudget(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for budget, want := range map[int64]int64{96 << 20: 56 << 20, 768 << 20: 600 << 20, 1 << 30: 856 << 20, 4 << 30: 3800 << 20} {
		limitMemory(budget)
		if got := debug.SetMemoryLimit(-1) + reserveOutsideHeap(budget); got != want {
			t.Errorf("of %d MiB, the heap and the store may take %d, want %d", budget>>20, got>>20, want>>20)
		}
	}
}

// A handler that fits in a node must fit in its worker, or a kill from outside makes a crash of it.
func TestAGoWorkerHasAllOfTheNodesMemory(t *testing.T) {
	for _, memory := range []int64{256 << 20, 512 << 20, 8 << 30} {
		if got := GoWorkerMemory(memory); got < memory {
			t.Errorf("a node of %d MiB has a worker of %d", memory>>20, got>>20)
		}
	}
}
