package process

import (
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/keelhaul/keelhaul/internal/node"
)

// maxDefaultMemory caps the default, since a large machine is seldom all ours.
const maxDefaultMemory = 4 << 30

// DefaultMemory is three quarters of the machine or of the container. The rest
// is for the kernel's cache, which holds the store's files.
func DefaultMemory() int64 {
	total, err := machineMemory()
	if err != nil {
		return node.DefaultMemory
	}
	return max(node.MinMemory, min(total/4*3, maxDefaultMemory))
}

func machineMemory() (int64, error) {
	total, err := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total), err
}

// garbagePercent is how far the heap may grow beyond what is live, within the budget. Each collection is a spell of
// slow answers whose length does not depend on the garbage, so they should be rare.
const garbagePercent = 400

// limitMemory has the collector work harder as the process nears its budget, and keeps
// the process to the processors that the budget is enough for. An operator's own limits stay.
func limitMemory(budget int64) {
	heap := node.Memory(budget).Heap() - reserveOutsideHeap(budget)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heap)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
	given := runtime.GOMAXPROCS(0)
	if threads := threadsFor(given, runtime.NumCPU(), node.Memory(budget).Processors()); os.Getenv("GOMAXPROCS") == "" && threads != given {
		runtime.GOMAXPROCS(threads)
	}
}

// GoWorkerMemory is the heap at which a worker in Go is out of memory. It is all that the node
// has, since code that works in the node must not crash there.
func GoWorkerMemory(budget int64) int64 { return max(budget, 128<<20) }

// maxStack ends a runaway recursion well before Go's own limit of 1 GB, which is more than
// many nodes have. The deepest JSON that can be decoded needs about a tenth of it.
const maxStack = 128 << 20

// ReturnMemory hands garbage back to the system. Left alone, Go collects it only
// when the heap has grown by [garbagePercent], and keeps room for that to happen again.
func ReturnMemory() {
	debug.FreeOSMemory()
	returnOutsideHeap()
}

// ByteSize is a flag such as "512MiB".
type ByteSize int64

func (b *ByteSize) Type() string { return "size" }

func (b *ByteSize) String() string { return humanize.IBytes(uint64(*b)) }

func (b *ByteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n < node.MinMemory || n > 1<<50 || strings.Contains(text, ",") { // it would take 1,5G for 15G
		return errors.New("must be a size such as 512MiB or 1.5GiB, and at least " + humanize.IBytes(node.MinMemory))
	}
	*b = ByteSize(n)
	return nil
}
