package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// openPebble opens a tree that compacts nothing until its scheduler is started.
func openPebble(dir string, options *pebble.Options) (db *pebble.DB, s *scheduler, err error) {
	options = options.Clone()
	options.FS = withCheckedBlocks{withMarkers{withoutOptions{withManifestCopy{options.FS}}}}
	s = newScheduler()
	s.held.Store(true)
	options.Experimental.CompactionScheduler = s
	if db, err = pebble.Open(dir, options); err != nil {
		s.Unregister() // Pebble does not
	}
	return db, s, err
}

// scheduler lets as many compactions run as the store says it needs. So does Pebble's
// own, but that also looks ten times a second, which was nearly half of the timers
// that woke an idle node. This one looks when a flush or a compaction ends. A
// compaction only ever waits behind another, so one of those always comes.
type scheduler struct {
	db         pebble.DBForCompaction
	slicer     atomic.Pointer[admission.Slicer] // to be copied; see [Disk.PaceBy]
	held       atomic.Bool
	paused     atomic.Bool
	resting    atomic.Int32
	running    atomic.Int64
	ended      atomic.Uint64
	wake, stop chan struct{}
	stopping   sync.Once
	granting   sync.WaitGroup
}

func newScheduler() *scheduler {
	s := &scheduler{wake: make(chan struct{}, 1), stop: make(chan struct{})}
	s.slicer.Store(new(admission.Slicer))
	return s
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db = db
	s.granting.Go(s.run)
}

func (s *scheduler) start() {
	s.held.Store(false)
	wake.Up(s.wake)
}

// pause lets no compaction begin, until it is called with false.
func (s *scheduler) pause(paused bool) {
	if s.paused.Swap(paused) && !paused {
		wake.Up(s.wake)
	}
}

// rest lets none begin for a while.
func (s *scheduler) rest(d time.Duration) {
	s.resting.Add(1)
	time.AfterFunc(d, func() {
		s.resting.Add(-1)
		wake.Up(s.wake)
	})
}

// Unregister returns once no further compaction can begin. It may be called again.
func (s *scheduler) Unregister() {
	s.stopping.Do(func() { close(s.stop) })
	s.granting.Wait()
}

// TrySchedule is asked once. After a refusal the store waits for Schedule.
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.reserve() {
		return true, s.grant()
	}
	wake.Up(s.wake) // it may be run that holds the place, and is about to give it back
	return false, nil
}

func (s *scheduler) run() {
	for {
		select {
		case <-s.wake:
		case <-s.stop:
			return
		}
		for s.reserve() {
			if !s.db.Schedule(s.grant()) {
				s.running.Add(-1)
				break
			}
		}
	}
}

// reserve takes a place for a compaction, if there is one.
func (s *scheduler) reserve() bool {
	select {
	case <-s.stop:
		return false
	default:
	}
	for {
		n := s.running.Load()
		if s.held.Load() || s.paused.Load() || s.resting.Load() > 0 || n >= int64(s.db.GetAllowedWithoutPermission()) {
			return false
		}
		if s.running.CompareAndSwap(n, n+1) {
			return true
		}
	}
}

// UpdateGetAllowedWithoutPermission follows a flush.
func (s *scheduler) UpdateGetAllowedWithoutPermission() { wake.Up(s.wake) }

// Done follows a compaction.
func (s *scheduler) Done() {
	s.ended.Add(1)
	s.running.Add(-1)
	wake.Up(s.wake)
}

func (*scheduler) Started()                                          {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
