package disk

import (
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction writes before it frees, and under a backup's snapshot it must write even the rows that are
// deleted. Pebble does not say beforehand how much that will be. So a compaction measures the disk as it
// goes, and is abandoned before it would fill that and stop the node. Pebble then deletes what it has written.

// abandonedRest is how long no compaction begins after one was abandoned. Pebble would pick the same at once.
const abandonedRest = 10 * time.Second

var errNoHeadroom = fmt.Errorf("the disk has no room for it: %w", pebble.ErrCancelledCompaction)

// headroom is the room that compactions leave free.
type headroom struct {
	space       *space
	compactions *scheduler

	mu    sync.Mutex
	bytes uint64
	since uint64 // so many compactions had ended when that was set
}

// kept is what [space.Brimming] keeps. But a disk that has less gets its room
// back only by compactions, so they may take half of what they found after the last had ended.
func (h *headroom) kept(usage vfs.DiskUsage) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if ended := h.compactions.ended.Load(); ended != h.since {
		h.bytes, h.since = 0, ended
	}
	h.bytes = max(h.bytes, min(reserveOf(usage, h.space.buffer)/8, usage.AvailBytes/2))
	return h.bytes
}

// allow says how much a compaction may write before it asks again, which is at least what it wants.
func (h *headroom) allow(wanted int) (bytes int, _ error) {
	usage, err := h.space.idle()
	if err != nil {
		return max(wanted, smallTable), nil
	}
	if kept := h.kept(usage); usage.AvailBytes >= kept+uint64(wanted) {
		return max(wanted, int(kept/32)), nil
	}
	h.space.alarmIf(true)
	h.space.env.Log.Warn("a compaction does not fit on the disk, and is put off; make room, or end the backup if one is running", "free_mib", usage.AvailBytes>>20)
	h.compactions.rest(abandonedRest)
	return 0, errNoHeadroom
}

// compactedFile is a table that a compaction writes.
type compactedFile struct {
	vfs.File
	headroom *headroom
	allowed  int
}

func (f *compactedFile) Write(p []byte) (_ int, err error) {
	if f.allowed < len(p) {
		if f.allowed, err = f.headroom.allow(len(p)); err != nil {
			return 0, err
		}
	}
	f.allowed -= len(p)
	return f.File.Write(p)
}
