package env

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// VMClock is where Linux shows the page that a hypervisor shares with its guest.
const VMClock = "/dev/vmclock0"

// What is needed of the kernel's vmclock-abi.h. All of it is little-endian.
const (
	vmclockMagic     = "VCLK"
	vmclockVersionAt = 8
	vmclockFlagsAt   = 24
	// The counter changes before a guest runs on from a snapshot. The disruption
	// marker is not used, since it also changes at a live migration, which loses nothing.
	vmclockCounterAt  = 104
	vmclockHasCounter = 1 << 8
)

// OpenGeneration returns an [Env.Generation] that reads a device such as [VMClock] without a
// system call, or nil if the hypervisor keeps no count. The mapping lasts as long as the
// process, since a node that stops without waiting for its disk may still read it.
func OpenGeneration(device string) (func() uint64, error) {
	f, err := os.Open(device)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var head [vmclockCounterAt + 8]byte
	if _, err := io.ReadFull(f, head[:]); err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", device, err)
	}
	if string(head[:len(vmclockMagic)]) != vmclockMagic || binary.LittleEndian.Uint16(head[vmclockVersionAt:]) != 1 {
		return nil, fmt.Errorf("%s is no vmclock of version 1", device)
	}
	if binary.LittleEndian.Uint64(head[vmclockFlagsAt:])&vmclockHasCounter == 0 {
		return nil, nil
	}
	// The driver maps one whole page or nothing.
	shared, err := syscall.Mmap(int(f.Fd()), 0, os.Getpagesize(), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: device, Err: err}
	}
	load := func(at int) uint64 {
		var word [8]byte
		binary.NativeEndian.PutUint64(word[:], atomic.LoadUint64((*uint64)(unsafe.Pointer(&shared[at]))))
		return binary.LittleEndian.Uint64(word[:])
	}
	return func() uint64 {
		// In this order, since a migration to a hypervisor that keeps no count may come between the two.
		counter := load(vmclockCounterAt)
		if load(vmclockFlagsAt)&vmclockHasCounter == 0 {
			return 0
		}
		return counter + 1
	}, nil
}
