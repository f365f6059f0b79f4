package env

import (
	"runtime"
	"runtime/metrics"
)

// burst is what large turns have been seen to allocate during one collection.
const burst = 64 << 20

// awaitCollector collects the heap, if it is within a burst of Go's memory limit.
//
// Go slows a goroutine that allocates by making it scan pointers. Large buffers have none, so
// work that fills them can pass the limit by far before a collection ends.
func awaitCollector() {
	s := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	if metrics.Read(s); s[0].Value.Uint64()+burst > s[1].Value.Uint64() {
		runtime.GC()
	}
}
