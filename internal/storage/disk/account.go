package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A disk that is full stops its node, so [space] is the one account of its room, and every writer draws on that.
//
//   - The log and the flushes cannot wait, since Raft would. Their sizes follow the disk's (see [space.memoryForWrites]), so that
//     the reserve holds them. What the memtable has, and what is due to be spilled, is owed to the next flush, and nobody else may have it.
//   - Whatever a host proposes must get past [space.Spend], which slows it as the room shrinks, and stops it at the floor.
//     So must the rows of a restore.
//   - A replica that catches up may be far faster than its hosts were, and so must get past [space.SpendOnBacklog].
//   - Several copies of shards may come at once, so each of their writes must get past [space.ClaimForCopy].
//   - Merges, compactions and copies of shards take a part of what [space.spare] or [space.idle] leaves, and are put off if that is too little.
//     The first two may go below the floor, since they are what gives room back. A copy may only if it is small and urgent.

const (
	// buffersInFloor leaves a merge the room for a file, and the log for its next segment.
	buffersInFloor = 1
	// copiesOnDisk is how often a proposal can be on a disk at once: its entry and its rows, each in the log and in the tree.
	copiesOnDisk, copiesInLog = 4, 2
	// The hosts that write to a disk may together spend one of so many parts of its room in a second.
	// They hear of its level only after about that long.
	spendingParts = 2 * copiesOnDisk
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

// idle is [space.spare], less what the next second's writes will take if they go on as they have. Those cannot wait, and
// their hosts may not hear of this disk at all, so whatever can wait takes only of this.
func (s *space) idle() (vfs.DiskUsage, error) {
	usage, err := s.spare()
	usage.AvailBytes -= min(usage.AvailBytes, s.expected(usage))
	return usage, err
}

func (s *space) expected(usage vfs.DiskUsage) uint64 {
	return min(uint64(s.spending.logged.Load())*copiesOnDisk/copiesInLog, reserveOf(usage, s.buffer)/2)
}

func (s *space) owed() uint64 { return uint64(s.unflushed.Sizes().Total) + s.unspilled.due.Load() }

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
	chores   atomic.Int64 // the part of recent that is background work
	unsaved  atomic.Int64 // see [space.NoteUnsaved]
	fetched  atomic.Int64 // like recent, by replicas that catch up
	logged   atomic.Int64 // likewise, by whoever has written to the log
	copying  atomic.Int64 // see [space.ClaimForCopy]
}

// renew comes every [measureEvery], so that recent is about a second's worth.
func (s *spending) renew(usage vfs.DiskUsage, err error) {
	if err == nil {
		s.measured.Store(&usage)
	}
	for _, bytes := range []*atomic.Int64{&s.recent, &s.chores, &s.fetched, &s.logged} {
		bytes.Add(-(bytes.Load() + 3) / 4)
	}
}

// NoteUnsaved says how much of what this node's hosts have proposed is not yet committed. That stays spent, however old it is.
func (s *space) NoteUnsaved(bytes int64) { s.spending.unsaved.Store(bytes) }

// Spend reports whether a host may now propose so many bytes to a shard with that room, and if so counts them.
// A disk takes the writes of as many hosts as a shard has replicas, so each gets that share.
// Background work stops at half of the allowance, so that it keeps no turn out. But it is sure of an eighth, since erasures must end.
func (s *space) Spend(room ident.Room, replicas, bytes int, background bool) bool {
	usage := s.spending.measured.Load()
	if usage == nil {
		return true
	}
	// This disk holds nothing back if the shard can do without it.
	free := max(usage.AvailBytes, leastFree(room, reserveOf(*usage, s.buffer)))
	if uint64(replicas*copiesOnDisk*bytes) > free { // since each host's last proposal may overdraw its allowance
		return false
	}
	free -= min(free, buffersInFloor*s.buffer)
	allowance := int64(free/spendingParts) / int64(replicas)
	spent := s.spending.recent.Load()
	if background {
		spent = min(2*spent, 8*s.spending.chores.Load())
	}
	if uint64(bytes) > free/2 || max(spent, s.spending.unsaved.Load()) >= allowance {
		return false
	}
	if s.spending.recent.Add(int64(bytes)); background {
		s.spending.chores.Add(int64(bytes))
	}
	return true
}

// Fits measures the disk, and reports whether a proposal of so many bytes would leave its floor free.
// A merge may meanwhile write it once more, since that cannot stop within a row.
func (s *space) Fits(bytes int) bool {
	usage, err := s.spare()
	return err != nil || (copiesOnDisk+1)*uint64(bytes)+buffersInFloor*s.buffer <= usage.AvailBytes
}

// SpendOnBacklog reports whether a replica may now fetch so many bytes of the entries that it has missed, and if so counts them.
// A disk that is full already is not spared: its node must stop and say so, whether its replicas lag or not.
// If commits wait for the replica, it leaves only [space.urgentFloor], as an urgent copy does.
func (s *space) SpendOnBacklog(bytes int, urgent bool) bool {
	copying := s.spending.copying.Load() // first, or a write that ends in between would count in neither
	least := s.urgentFloor()
	usage, known := s.freshest() // since copies may have taken the room a moment ago
	if !known || s.full.Load() {
		return true
	}
	floor := max(least, buffersInFloor*s.buffer+s.expected(usage))
	if urgent {
		floor = least
	}
	fits := func(fetched int64) bool {
		return uint64(copiesOnDisk*fetched+max(copying, s.spending.copying.Load()))+floor <= usage.AvailBytes
	}
	for {
		fetched := s.spending.fetched.Load()
		if !fits(fetched + int64(bytes)) {
			return false
		} else if s.spending.fetched.CompareAndSwap(fetched, fetched+int64(bytes)) {
			// A fetch and a copy each record their claim and then read the other's, so one at least sees both.
			return fits(fetched + int64(bytes))
		}
	}
}

// urgentFloor is what even urgent work leaves: the log's next segment, and the room to spill its entries.
// It must come before the disk is measured, or those that are spilled in between would count in neither.
func (s *space) urgentFloor() uint64 { return s.buffer/segmentsPerBuffer + s.unspilled.unspilled() }

// freshest is [space.spare], or if that fails, what it last said to [Disk.WatchRoom].
func (s *space) freshest() (_ vfs.DiskUsage, known bool) {
	usage, err := s.spare()
	if last := s.spending.measured.Load(); err != nil && last != nil {
		return *last, true
	}
	return usage, err == nil
}

// ClaimForCopy sets room above the floor aside for so many bytes of a shard's copy, which may go through the log.
// Unless it returns nil, the caller writes them and then calls the result. Like [space.SpendOnBacklog], it does not spare a full disk.
// A small copy without which its shard has no majority is urgent, and leaves only [space.urgentFloor].
func (s *space) ClaimForCopy(bytes int, logged, urgent bool) (written func()) {
	need, floor := int64(bytes), s.urgentFloor()
	if !urgent {
		floor = max(floor, buffersInFloor*s.buffer)
	}
	if logged {
		need *= 2 // and then into the tree
	}
	claimed := uint64(s.spending.copying.Add(need)) // first, or a write that ends in between would count in neither
	written = func() { s.spending.copying.Add(-need) }
	floor += copiesOnDisk * uint64(s.spending.fetched.Load()) // promised to replicas that catch up
	if usage, err := s.idle(); s.alarmIf(err == nil && !s.full.Load() && usage.AvailBytes < claimed+floor) {
		written()
		return nil
	}
	return written
}
