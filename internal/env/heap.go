package env

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// hugeWork is the size of data whose garbage can outrun the collector.
	hugeWork = 1 << 20
	// Burst is what such work has been seen to allocate during one collection.
	Burst = 64 << 20
	// Work waits for so many collections at most, that far apart. The heap may be full for other reasons.
	maxCollections = 4
	collectionGap  = 20 * time.Millisecond
)

// collecting lets work past a full heap one piece at a time. Like the heap, it is the process's.
var collecting sync.Mutex

// AwaitCollector is for work that is about to copy that many bytes. If they are very many,
// and the heap is within a [Burst] of Go's memory limit, it waits a little for room.
//
// Go slows a goroutine that allocates by making it scan pointers. Large buffers have none, so
// work that fills them can pass the limit by far before a collection ends. And much of a heap
// that one collection leaves full is the store's copies of the last such work, which soon go.
func (e Env) AwaitCollector(bytes int) {
	if bytes <= hugeWork || !e.ownsHeap || !heapIsFull() {
		return
	}
	collecting.Lock()
	defer collecting.Unlock()
	runtime.GC()
	for n := 1; n < maxCollections && heapIsFull(); n++ {
		time.Sleep(collectionGap)
		runtime.GC()
	}
}

func heapIsFull() bool {
	s := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(s)
	return s[0].Value.Uint64()+Burst > s[1].Value.Uint64()
}
