//go:build !linux || race

package env

import "sync/atomic"

// StoreMapped is an atomic store to a mapped file. See mapped_linux.go.
func StoreMapped(word *uint64, value uint64) { atomic.StoreUint64(word, value) }

// ClaimMapped fills a slot of a mapped file if that is free.
func ClaimMapped(slot *[2]uint64, value [2]uint64) (claimed bool) { return claimSlot(slot, value) }

// MoveMapped stores a value in one slot, and then frees another if that still has it.
func MoveMapped(from, to *[2]uint64, value [2]uint64) { moveSlot(from, to, value) }

// CopyMapped copies to a mapped file.
func CopyMapped(to, from []byte) { copy(to, from) }
