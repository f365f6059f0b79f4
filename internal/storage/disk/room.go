package disk

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

const (
	// The reserve must take what is written until every host has heard that it is touched,
	// and what the log, the flushes and the compactions have yet to add.
	leastReserve, buffersInReserve = 512 << 20, 16
	reservesInDisk                 = 4

	measureEvery = 250 * time.Millisecond
	// alarmTime is how long a disk is said to be short after a copy found it so. That copy is thrown
	// away, perhaps before the next measurement, and gossip needs a while to reach the planner.
	alarmTime = 2 * time.Second
	// flushEvery is how often a disk that is short flushes. What has expired or was deleted
	// gives no space back before that, and few writes come to cause it. It waits longer if the flushes pile up.
	flushEvery, flushEveryInDebt = 5 * time.Second, time.Minute
	// reclaimEvery is how often a disk with less than twice its reserve looks for deleted tables: see reclaim.go.
	reclaimEvery = 5 * time.Second
)

// space measures how much room a disk has left, and shares that out: see account.go.
type space struct {
	env       env.Env
	dir       string
	buffer    uint64
	failure   *failure
	unflushed *memtable.Table
	unspilled *entryIndex
	short     chan struct{} // wakes the [reclaimer]
	pressed   chan struct{} // and the [rewriter]

	alarmed     atomic.Pointer[time.Time] // see [space.alarmIf]
	forLogs     atomic.Int64              // see [space.RoomForLogs]; zero until it is measured
	nearReserve atomic.Bool
	full        atomic.Bool // not a block could be written
	spending    spending
}

func reserveOf(usage vfs.DiskUsage, buffer uint64) uint64 {
	return min(max(leastReserve, buffersInReserve*buffer), usage.TotalBytes/reservesInDisk)
}

// ampleFrom is how much must be free for a disk that was short to hold nothing back.
func ampleFrom(usage vfs.DiskUsage, buffer uint64) uint64 {
	reserve := reserveOf(usage, buffer)
	return reserve + reserve/16
}

// AlmostFull measures the disk, and reports whether three quarters of its reserve are gone.
func (s *space) AlmostFull() bool {
	usage, err := s.measure()
	return s.alarmIf(err == nil && roomOf(usage, s.buffer, ident.RoomAmple) == ident.RoomGone)
}

// Brimming measures the disk, and reports whether no more than an eighth of its reserve is left.
// That is for the log and for a flush or two, without which the node stops.
func (s *space) Brimming() bool {
	usage, err := s.idle()
	return s.alarmIf(err == nil && usage.AvailBytes < reserveOf(usage, s.buffer)/8)
}

// RoomForLogs is how many bytes of Raft's logs may be kept for replicas that lag. Those logs only save
// snapshots, so they must never be why turns are held back. There is no limit until [Disk.WatchRoom] has measured.
func (s *space) RoomForLogs() int { return int(cmp.Or(s.forLogs.Load(), math.MaxInt)) }

// NearReserve reports whether less than a quarter of the reserve was free beyond it, when [Disk.WatchRoom] last measured.
func (s *space) NearReserve() bool { return s.nearReserve.Load() }

// roomForLogs is four times what is free before the disk is near its reserve. The logs themselves are not free, so
// they stop at four fifths of the room that they found, and give way as other rows take the rest. A truncation
// frees its files only later, but counts at once, so it leads to no further one.
// A little is always allowed, or a replica that is a moment behind would need a snapshot, which takes far more room.
func roomForLogs(usage vfs.DiskUsage, buffer uint64) int64 {
	reserve := reserveOf(usage, buffer)
	beyond := func(kept uint64) uint64 { return usage.AvailBytes - min(kept, usage.AvailBytes) }
	return int64(max(4*beyond(reserve/4*5), beyond(reserve)/2, reserve/8))
}

// alarmIf makes sure that [Disk.WatchRoom] tells of a shortage, however brief it was.
func (s *space) alarmIf(short bool) bool {
	if short {
		s.alarmed.Store(new(time.Now()))
	}
	return short
}

// roomOf judges a file system by the bytes that are free, and not by their share. It takes
// a little more to leave a level than to enter it, since each change is gossiped.
func roomOf(usage vfs.DiskUsage, buffer uint64, was ident.Room) ident.Room {
	reserve := reserveOf(usage, buffer)
	for level := ident.RoomGone; level > ident.RoomAmple; level-- {
		needed := leastFree(level-1, reserve)
		if was >= level {
			needed += reserve / 16
		}
		if usage.AvailBytes < needed {
			return level
		}
	}
	return ident.RoomAmple
}

// leastFree is what a disk at some level has at least.
func leastFree(level ident.Room, reserve uint64) uint64 {
	if level >= ident.RoomGone {
		return 0
	}
	return reserve >> level
}

func nearReserve(usage vfs.DiskUsage, buffer uint64) bool {
	return usage.AvailBytes < reserveOf(usage, buffer)/4*5
}
