package env

import "sync/atomic"

//go:nosplit
func claimSlot(slot *[2]uint64, value [2]uint64) (claimed bool) {
	if claimed = atomic.CompareAndSwapUint64(&slot[0], 0, value[0]); claimed {
		atomic.StoreUint64(&slot[1], value[1])
	}
	return claimed
}

//go:nosplit
func moveSlot(from, to *[2]uint64, value [2]uint64) {
	atomic.StoreUint64(&to[0], value[0])
	atomic.StoreUint64(&to[1], value[1])
	atomic.CompareAndSwapUint64(&from[0], value[0], 0)
}
