package env

import (
	"os"
	"syscall"
)

// mapFile is [Env.Map] on the real file system.
func mapFile(path string, size int) (memory []byte, unmap func(), err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, nil, err
	}
	// The zeros are written out, because a store to a hole is fatal if the disk is full.
	if missing := int64(size) - info.Size(); missing > 0 {
		if _, err := f.WriteAt(make([]byte, missing), info.Size()); err != nil {
			return nil, nil, err
		}
	}
	memory, err = syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	return memory, func() { _ = syscall.Munmap(memory) }, nil
}
