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

// ClaimMapped fills a slot of a mapped file if that is free, which it is while its first word is zero.
//
//go:nosplit
func ClaimMapped(slot *[2]uint64, value [2]uint64) (claimed bool) {
	entersyscall()
	claimed = claimSlot(slot, value)
	exitsyscall()
	return claimed
}

// MoveMapped stores a value in one slot, and then frees another if that still has it.
//
//go:nosplit
func MoveMapped(from, to *[2]uint64, value [2]uint64) {
	entersyscall()
	moveSlot(from, to, value)
	exitsyscall()
}

// CopyMapped copies to a mapped file.
//
//go:nosplit
func CopyMapped(to, from []byte) {
	entersyscall()
	copy(to, from)
	exitsyscall()
}
