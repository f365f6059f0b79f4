package files

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A goroutine in a system call keeps its processor until Go's monitor thread has seen it
// there twice. In a busy process that thread looks only every 10 ms, so an fsync of a
// millisecond keeps the processor idle throughout. With one core, that was a third of a
// node's time. The runtime can be told that a call will block, and keeps these two entry
// points stable for those who do (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// fdatasync must not grow its stack, nor be instrumented, while it has no processor.
//
//go:nosplit
//go:norace
func fdatasync(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// realFS is the real file system, on which an fsync leaves its processor to other goroutines.
var realFS vfs.FS = yieldingFS{vfs.Default}

type yieldingFS struct{ vfs.FS }

func (f yieldingFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return yielding(f.FS.Create(path, c))
}

func (f yieldingFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return yielding(f.FS.OpenReadWrite(path, c, options...))
}

func (f yieldingFS) Unwrap() vfs.FS { return f.FS }

func yielding(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{f}, nil
}

type yieldingFile struct{ vfs.File }

func (f yieldingFile) SyncData() error {
	if path := os.Getenv("SLOW"); path != "" {
		var least, most int
		if text, err := os.ReadFile(path); err == nil {
			fmt.Sscan(string(text), &least, &most)
			time.Sleep(time.Duration(least+rand.IntN(most-least+1)) * time.Millisecond)
		}
	}
	errno := fdatasync(f.Fd())
	for errno == syscall.EINTR { // a signal, on FUSE or a network disk; os.File.Sync retries too
		errno = fdatasync(f.Fd())
	}
	if errno != 0 {
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}
