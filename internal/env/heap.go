package env

import (
	"runtime"
	"runtime/metrics"
)

const (
	// hugeWork is the size of data whose garbage can outrun the collector.
	hugeWork = 1 << 20
	// Burst is what such work has been seen to allocate during one collection.
	Burst = 64 << 20
)

// AwaitCollector is for work that is about to copy that many bytes. If they are very many,
// and the heap is within a burst of Go's memory limit, it waits for a collection.
//
// Go slows a goroutine that allocates by making it scan pointers. Large buffers have none, so
// work that fills them can pass the limit by far before a collection ends.
func (e Env) AwaitCollector(bytes int) {
	if bytes <= hugeWork || !e.ownsHeap {
		return
	}
	s := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	if metrics.Read(s); s[0].Value.Uint64()+Burst > s[1].Value.Uint64() {
		runtime.GC()
	}
}
