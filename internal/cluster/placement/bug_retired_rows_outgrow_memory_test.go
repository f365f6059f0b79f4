//go:build openbugs

package placement

import (
	"runtime"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// While the table changes, a node holds the old version and the new, each with a row for every disk that was ever retired.
// These rows have no names or addresses, so real ones take more. It measures a tenth, to spare the machine.
func TestBugRetiredRowsOutgrowMemory(t *testing.T) {
	const disks, memory = 100_000, 256 << 20
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	old := newWorld(t, nodes(3, 1), Charter{}).table
	before := heap()
	old.Retired = make([]Member, disks)
	for i := range old.Retired {
		old.Retired[i] = Member{ID: ident.Node(1000 + i), State: Retired, Admitted: uint64(i)}
	}
	old.index()
	next := old.With(old.Version+1, Rows{})
	if million := 10 * (heap() - before); million > memory {
		t.Errorf("with a million retired disks the table takes %d MiB", million>>20)
	}
	runtime.KeepAlive(old)
	runtime.KeepAlive(next)
}
