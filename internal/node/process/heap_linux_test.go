package process

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func resident(t *testing.T, piece []byte) bool {
	t.Helper()
	pages := make([]byte, len(piece)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&piece[0])), uintptr(len(piece)), uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	return bytes.IndexByte(pages, 0) < 0
}

func TestAHeapGrowsByPagesThatAreTouchedAndCounted(t *testing.T) {
	if unix.Madvise(make([]byte, mib), unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("needs Linux 5.14")
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30)) // above it Go asks for huge pages of its own
	defer debug.SetGCPercent(debug.SetGCPercent(garbagePercent))
	live := make([]byte, 64*mib)
	debug.FreeOSMemory()
	asking := askingForHugePages(t)

	now := readHeap()
	h := steadyHeap{last: heapState{at: now.at.Add(-time.Second), forced: now.forced}}
	h.resize(now)
	pieces := slices.Clone(h.untouched)
	if got := int64(len(pieces)) * pieceSize; got < 192*mib || now.live+got > h.size {
		t.Fatalf("with %d MiB live it grew by %d, to %d", now.live/mib, got/mib, h.size/mib)
	}
	for _, piece := range pieces {
		touch(piece)
		if !resident(t, piece) {
			t.Error("a piece was not touched")
		}
	}
	if askingForHugePages(t) > asking {
		t.Error("a part of the heap still asks for huge pages")
	}

	size, next := h.size, h.last
	next.live, next.allocated = size, next.allocated+size
	h.untouched = nil
	if h.resize(next); h.size != size {
		t.Errorf("it took its own pieces for live, and grew from %d MiB to %d", size/mib, h.size/mib)
	}

	ReturnMemory()
	h.resize(readHeap())
	if h.size != 0 || len(h.untouched) > 0 {
		t.Errorf("a node that rests keeps a heap of %d MiB", h.size/mib)
	}
	runtime.KeepAlive(live)
}
