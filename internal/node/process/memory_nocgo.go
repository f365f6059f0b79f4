//go:build !cgo

package process

// Without cgo, all memory is Go's, and these have nothing to do.

func reserveOutsideHeap(int64) int64 { return 0 }

func returnOutsideHeap() {}
