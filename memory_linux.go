package keelhaul

import (
	"runtime"
	"runtime/debug"
	"syscall"
	"unsafe"
)

// A turn reads rows and actors all over a large heap, and with small pages each such read also misses
// the processor's cache of addresses. Many systems give huge pages only to memory that asks for them.

// A hugeRegion is addresses of the heap that ask for huge pages.
type hugeRegion struct {
	start, size uintptr
	resume      runtime.Cleanup
}

// newHugeRegion has Go map so much heap, by allocating it and never touching it. Go never unmaps
// heap and always fills its lowest addresses first, so that is where the node's memory then lies.
func newHugeRegion(size int64) hugeRegion {
	debug.FreeOSMemory() // or Go might clear the block, for the sake of one page that it has used before
	block := make([]byte, size)
	r := hugeRegion{start: uintptr(unsafe.Pointer(&block[0])), size: uintptr(size)}
	debug.FreeOSMemory()
	r.advise(syscall.MADV_HUGEPAGE)
	return r
}

// advise ignores a refusal, which costs only speed.
func (r *hugeRegion) advise(advice uintptr) {
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, r.start, r.size, advice)
}

// rest calls collect, and asks for no huge pages until the collection after that, which only work brings
// about. Meanwhile the kernel would fill up an idle node's half-empty pages again, to make huge ones of them.
func (r *hugeRegion) rest(collect func()) {
	r.resume.Stop()
	r.advise(syscall.MADV_NOHUGEPAGE)
	collect()
	r.resume = runtime.AddCleanup(new([32]byte), r.advise, syscall.MADV_HUGEPAGE)
}
