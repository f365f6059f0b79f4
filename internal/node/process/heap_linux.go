package process

import (
	"slices"

	"golang.org/x/sys/unix"
)

// touch has the kernel provide the pages of a piece, and huge ones if it can, which make every later use cheaper.
// A refusal costs only speed.
func touch(piece []byte) {
	_ = unix.Madvise(piece, unix.MADV_HUGEPAGE)
	// A write would keep one of Go's processors for as long as the page takes, and a long call would keep the kernel's lock.
	for part := range slices.Chunk(piece, 1<<20) {
		_ = unix.Madvise(part, unix.MADV_POPULATE_WRITE)
	}
	// Those that it has stay huge. But the kernel must not fill in what Go gives back, or the node passes its budget.
	_ = unix.Madvise(piece, unix.MADV_NOHUGEPAGE)
}
