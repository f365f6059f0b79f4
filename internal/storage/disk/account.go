package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A disk that is full stops its node, so [space] is the one account of its room, and every writer draws on that.
//
//   - The log and the flushes cannot wait, since Raft would. Their sizes follow the disk's (see [space.memoryForWrites]), so that
//     the reserve holds them. What the memtable has is owed to the next flush, and nobody else may have it.
//   - Whatever a host proposes must get past [space.Spend], which slows it as the room shrinks, and stops it at the floor.
//   - Merges, compactions and copies of shards take a part of what [space.spare] leaves, and are put off if that is too little.
//     Only the first two may go below the floor, since they are what gives room back.

const (
	// buffersInFloor leaves a merge the room for a file, and the log for its next segment.
	buffersInFloor = 1
	// A host may spend one of so many parts of the room in a second. Each disk takes the writes of several hosts,
	// which hear of its level only after a second or so.
	spendingParts = 8
)

// withKnownSize takes a file system that reports no size for one that cannot say how full it is.
type withKnownSize struct{ vfs.FS }

func (w withKnownSize) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := w.FS.GetDiskUsage(path)
	if err == nil && usage.TotalBytes == 0 {
		err = vfs.ErrUnsupported
	}
	return usage, err
}

func (w withKnownSize) Unwrap() vfs.FS { return w.FS }

func (s *space) measure() (vfs.DiskUsage, error) { return s.env.FS.GetDiskUsage(s.dir) }

// spare is [space.measure], less what is owed to flushes.
func (s *space) spare() (vfs.DiskUsage, error) {
	owed := s.owed() // first, or a flush that ends in between would count in neither
	usage, err := s.measure()
	usage.AvailBytes -= min(usage.AvailBytes, owed)
	return usage, err
}

func (s *space) owed() uint64 {
	_, total := s.unflushed.Sizes()
	return uint64(total)
}

// memoryForWrites is how much of the store's memory counts for the sizes of its write buffer, and so of its log, flushes and files.
func (s *space) memoryForWrites(memory int64) int64 {
	usage, err := s.measure()
	if err != nil {
		return memory
	}
	return int64(min(uint64(memory), usage.TotalBytes/reservesInDisk/buffersInReserve*buffersInMemory))
}

// spending is what this node's hosts have proposed lately, and the figures to judge that by.
type spending struct {
	measured atomic.Pointer[vfs.DiskUsage] // by [space.spare]; nil if the disk cannot say
	recent   atomic.Int64
}

// renew comes every [measureEvery], so that recent is about a second's worth.
func (s *spending) renew(usage vfs.DiskUsage, err error) {
	if err == nil {
		s.measured.Store(&usage)
	}
	s.recent.Add(-(s.recent.Load() + 3) / 4)
}

// Spend reports whether a host may now propose so many bytes to a shard with that room, and if so counts them.
// Background work gets half of the allowance, so that it keeps no turn out.
func (s *space) Spend(room ident.Room, bytes int, background bool) bool {
	usage := s.spending.measured.Load()
	if usage == nil {
		return true
	}
	// This disk holds nothing back if the shard can do without it.
	free := max(usage.AvailBytes, leastFree(room, reserveOf(*usage, s.buffer)))
	free -= min(free, buffersInFloor*s.buffer)
	allowance := int64(free / spendingParts)
	if background {
		allowance /= 2
	}
	if uint64(bytes) > free/2 || s.spending.recent.Load() >= allowance {
		return false
	}
	s.spending.recent.Add(int64(bytes))
	return true
}
