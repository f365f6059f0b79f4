// Package files is the file system under a data folder. It is a part of package disk, and
// stands apart only so that package env, which disk imports, can hand one to each node.
package files

import "github.com/cockroachdb/pebble/v2/vfs"

// FS is a file system. It is the one that the store needs, so that the store and all other
// files of a node meet the same faults in a test, and lose the same writes in a power cut.
type FS interface{ vfs.FS }

// System is the machine's own file system.
func System() FS { return exclusiveFS{realFS} }

// File is an open file or folder.
type File = vfs.File

// Log is the category of the writes to a write-ahead log.
const Log vfs.DiskWriteCategory = "keelhaul-log"
