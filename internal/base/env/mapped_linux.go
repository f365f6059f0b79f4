//go:build !race

package env

import (
	"sync/atomic"
	_ "unsafe" // for go:linkname
)

// A store to a file from [Env.Map] can wait in the kernel for as long as its file system is frozen or its device stalls.
// Go cannot preempt a thread in a page fault, so the next collection would stop every goroutine until then. These
// functions have the runtime count the store as a system call, which holds up only its caller. It keeps the two entry
// points stable (go.dev/issue/67401). Between them nothing may grow the stack, or be instrumented.

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// StoreMapped is an atomic store to a mapped file.
//
//go:nosplit
func StoreMapped(word *uint64, value uint64) {
	entersyscall()
	atomic.StoreUint64(word, value)
	exitsyscall()
}

// SwapMapped is a compare-and-swap in a mapped file.
//
//go:nosplit
func SwapMapped(word *uint64, old, value uint64) (swapped bool) {
	entersyscall()
	swapped = atomic.CompareAndSwapUint64(word, old, value)
	exitsyscall()
	return swapped
}

// CopyMapped copies to a mapped file.
//
//go:nosplit
func CopyMapped(to, from []byte) {
	entersyscall()
	copy(to, from)
	exitsyscall()
}
