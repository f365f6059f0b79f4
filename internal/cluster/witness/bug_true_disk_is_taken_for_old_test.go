package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// All nodes are started on old copies, wait, and say to put the newer folders back. That must end the wait,
// although the copies have meanwhile ruled on each other's claims.
func TestBugTrueDiskIsTakenForOld(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		nodes := []*node{a, b, c}
		var copies, originals []*vfs.MemFS
		for _, n := range nodes {
			copies = append(copies, n.copyDisk())
		}
		for _, n := range nodes {
			n.write()
		}
		stop(nodes...)
		for i, n := range nodes {
			originals, n.files = append(originals, n.files), copies[i]
		}
		start(nodes...)
		for _, n := range nodes {
			n.is("put the newer folder back")
		}
		stop(nodes...)
		for i, n := range nodes {
			n.files = originals[i]
		}
		start(nodes...)
		for _, n := range nodes {
			n.is("trusted")
		}
	})
}
