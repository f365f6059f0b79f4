package env

import (
	"os"

	"golang.org/x/sys/unix"
)

// setAside gives an empty file its blocks ahead of time, where the file system can. The file stays empty.
func setAside(f *os.File, size int64) {
	for unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) == unix.EINTR {
	}
}
