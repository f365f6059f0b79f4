//go:build !linux || race

package env

import "sync/atomic"

// StoreMapped is an atomic store to a mapped file. See mapped_linux.go.
func StoreMapped(word *uint64, value uint64) { atomic.StoreUint64(word, value) }

// SwapMapped is a compare-and-swap in a mapped file.
func SwapMapped(word *uint64, old, value uint64) (swapped bool) {
	return atomic.CompareAndSwapUint64(word, old, value)
}

// CopyMapped copies to a mapped file.
func CopyMapped(to, from []byte) { copy(to, from) }
