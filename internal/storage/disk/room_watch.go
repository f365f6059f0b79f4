package disk

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// WatchRoom tells how much room there is, again and again until ctx ends, and has a disk that is
// short give back what it can. It returns at once if the file system cannot say.
func (d *Disk) WatchRoom(ctx context.Context, tell func(ident.Room)) {
	w := roomWatcher{
		space: &d.space, store: d.DB, debt: &d.debt, rewriter: d.maintenance.rewriter, scratch: d.folder.scratch,
		flushed: time.Now(), reclaimed: time.Now(),
	}
	w.run(ctx, tell)
}

// roomWatcher keeps the figures of a [space] fresh, and acts on them.
type roomWatcher struct {
	space    *space
	store    *Store
	debt     *debt
	rewriter rewriter
	scratch  string

	room               ident.Room
	flushed, reclaimed time.Time
	logged             uint64 // by the time of that flush
	ballasted          bool
}

func (w *roomWatcher) run(ctx context.Context, tell func(ident.Room)) {
	s := w.space
	defer s.spending.measured.Store(nil)
	for counted := w.store.log.Written(); s.failure.Err() == nil; {
		spare, err := s.spare()
		s.spending.renew(spare, err)
		if err == nil && w.store.Holders.review(spare, s.buffer) {
			s.env.Log.Warn("gave up a backup's cuts or a base of the archive, since the rows that it keeps would hold turns back; make room",
				"free_mib", spare.AvailBytes>>20)
		}
		written := w.store.log.Written()
		s.spending.logged.Add(int64(written - counted))
		counted = written
		usage, err := s.measure()
		if errors.Is(err, vfs.ErrUnsupported) {
			return
		} else if err == nil {
			w.judge(usage)
			if at := s.alarmed.Load(); at != nil && time.Since(*at) < alarmTime {
				tell(max(w.room, ident.RoomSpent))
			} else {
				tell(w.room)
			}
			s.forLogs.Store(roomForLogs(usage, s.buffer))
			s.nearReserve.Store(nearReserve(usage, s.buffer))
			s.full.Store(usage.AvailBytes == 0 && !w.takesABlock())
			w.ballasted = w.ballasted || s.takeBallast(usage)
			w.makeRoom(usage)
		}
		if !wake.After(ctx, s.env.Pulse.Until(measureEvery)) {
			return
		}
	}
}

// judge sets the level of room.
func (w *roomWatcher) judge(usage vfs.DiskUsage) {
	s, was := w.space, w.room
	w.room = roomOf(usage, s.buffer, was)
	if w.room > was {
		s.env.Log.Error("the disk is nearly full, and shards that need it hold back turns; make room",
			"free_mib", usage.AvailBytes>>20, "needed_mib", ampleFrom(usage, s.buffer)>>20)
		if w.room == ident.RoomGone {
			w.store.log.Keep(fewSegments)
		}
	} else if w.room < was && w.room == ident.RoomAmple {
		s.env.Log.Info("the disk has room again", "free_mib", usage.AvailBytes>>20)
		w.store.log.Keep(maxSegments)
	}
}

// makeRoom wakes the work that gives room back, if that is due.
func (w *roomWatcher) makeRoom(usage vfs.DiskUsage) {
	s, since := w.space, time.Since(w.flushed)
	due := since >= flushEveryInDebt || since >= flushEvery && w.debt.Debt() == 0 && w.store.log.Written() > w.logged
	if due && w.room != ident.RoomAmple && usage.AvailBytes > s.owed()+s.buffer/segmentsPerBuffer {
		w.flushed, w.logged = time.Now(), w.store.log.Written()
		w.store.flusher.begin()
	}
	if w.rewriter.pilingUp(usage) {
		wake.Up(s.pressed)
	}
	if usage.AvailBytes < 2*reserveOf(usage, s.buffer) && time.Since(w.reclaimed) >= reclaimEvery {
		w.reclaimed = time.Now()
		wake.Up(s.short)
		wake.Up(w.store.tree.stirred) // the runs have their own way
		if s.NearReserve() {
			wake.Up(s.pressed)
		}
	}
}

// takesABlock tries a write that the node can do without. A file system may report no room, and still have some for root.
func (w *roomWatcher) takesABlock() bool {
	files := w.space.env.FS
	path := files.PathJoin(w.scratch, "probe")
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.Write(make([]byte, 4<<10))
	return errors.Join(err, file.Close(), files.Remove(path)) == nil
}
