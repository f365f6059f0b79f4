//go:build !linux

package files

import "github.com/cockroachdb/pebble/v2/vfs"

// realFS is the real file system. See fsync_linux.go.
var realFS = vfs.Default
