package env

import "golang.org/x/sys/unix"

func inMemory(path string) bool {
	var info unix.Statfs_t
	return unix.Statfs(path, &info) == nil && info.Type == unix.TMPFS_MAGIC
}
