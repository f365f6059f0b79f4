//go:build cgo

package process

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
// Once a large block has been freed, glibc stops mapping such blocks one by one,
// and carves them from each thread's arena, which seldom gives anything back.
// Setting the threshold, even to its default, stops it from adapting.
static void return_large_blocks(void) { mallopt(M_MMAP_THRESHOLD, 128 << 10); }
static void return_free_pages(void) { malloc_trim(0); }
#else
static void return_large_blocks(void) {}
static void return_free_pages(void) {}
#endif
*/
import "C"

import "github.com/keelhaul/keelhaul/internal/node"

// reserveOutsideHeap returns the part of the budget that Go's collector cannot
// see, and keeps it to that. With cgo, the store takes its memory from malloc.
func reserveOutsideHeap(budget int64) int64 {
	C.return_large_blocks()
	return node.Memory(budget).Store()
}

// returnOutsideHeap hands back what the store's cache has freed, which malloc would keep.
func returnOutsideHeap() { C.return_free_pages() }
