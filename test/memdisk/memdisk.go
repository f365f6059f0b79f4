// Package memdisk lets a test cut the power of a disk in memory while a node is using it.
//
// Pebble's MemFS takes its read lock twice in Link and in Lock. If CrashClone asks for the write
// lock in between, both wait for ever. A store links whenever it takes in a snapshot. So a node
// gets its disk from [Mount], and the test copies it with [CrashClone], which keep the two apart.
package memdisk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// apart serves all disks, so that tests can go on passing plain MemFSs around. Nothing sleeps under it.
var apart sync.Mutex

type mount struct{ *vfs.MemFS }

// Mount returns the disk as a node should see it.
func Mount(files *vfs.MemFS) vfs.FS { return mount{files} }

func (m mount) Link(old, path string) error {
	apart.Lock()
	defer apart.Unlock()
	return m.MemFS.Link(old, path)
}

func (m mount) Lock(path string) (io.Closer, error) {
	apart.Lock()
	defer apart.Unlock()
	return m.MemFS.Lock(path)
}

// CrashClone returns what a power cut would leave of the disk.
func CrashClone(files *vfs.MemFS, config vfs.CrashCloneCfg) *vfs.MemFS {
	apart.Lock()
	defer apart.Unlock()
	return files.CrashClone(config)
}
