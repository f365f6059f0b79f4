package files

import (
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A read that has to go to the device keeps its processor idle, as an fsync would. But most come from
// the kernel's cache, in less time than it takes to hand a processor over. So the kernel is asked which it is.

func (f yieldingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return yielding(f.FS.Open(path, options...))
}

func (f yieldingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := unix.Preadv2(int(f.Fd()), [][]byte{p}, offset, unix.RWF_NOWAIT)
	if err == syscall.EAGAIN || err == nil && n < len(p) {
		n = pread(f.Fd(), p, offset)
	}
	if n == len(p) {
		return n, nil
	}
	return f.File.ReadAt(p, offset) // for the end of the file, and for errors
}

// pread is under the same rules as [fdatasync].
//
//go:nosplit
//go:norace
func pread(fd uintptr, p []byte, offset int64) int {
	entersyscallblock()
	n, _, _ := syscall.RawSyscall6(syscall.SYS_PREAD64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset), 0, 0)
	exitsyscall()
	return int(n)
}
