package replication

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

var errLowDisk = errors.New("the disk is nearly full")

// No replica is worth a node. Its copy stops before the disk is full, and is not begun again for
// lowDiskFor after that, or the disk would be filled and emptied without a pause.
const lowDiskFor = 30 * time.Second

// roomEvery is less than compactions need to write an eighth of the reserve.
const roomEvery = 50 * time.Millisecond

// copyRoom decides whether the disk has room for the snapshots that a node receives.
type copyRoom struct {
	disk *disk.Disk
	log  *slog.Logger

	lowDiskAt atomic.Pointer[time.Time] // when a new replica's snapshot last found the disk too full
	unfitting sync.Map                  // likewise for a voter's: a refusedCopy by shard
}

// forCopy says why a snapshot cannot go on, of which so many bytes have come.
func (r *copyRoom) forCopy(d Descriptor, bytes int) error {
	if d.votes(r.disk.Node()) {
		return r.forVoter(d.Shard, bytes)
	} else if since := r.lowDiskAt.Load(); since != nil && time.Since(*since) < lowDiskFor {
		return errLowDisk
	} else if r.disk.AlmostFull() {
		return r.refuseNewcomer(d.Shard)
	}
	return nil
}

func (r *copyRoom) refuseNewcomer(shard ident.Shard) error {
	r.lowDiskAt.Store(new(time.Now()))
	r.log.Error("the disk is too full for a new replica, whose move or rebuild waits; make room", "shard", shard)
	aside, _ := r.disk.SetAside() // it is only advice
	for _, old := range aside {
		r.log.Error("a disk that was set aside takes room that a rebuild needs; unless this node soon deletes it, move its folder to another disk",
			"path", old.Path)
	}
	return errLowDisk
}

// refusedLately reports whether a snapshot, a newcomer's or a voter's, has lately been refused for want of room.
func (r *copyRoom) refusedLately() bool {
	lately := func(since time.Time) bool { return time.Since(since) < 2*lowDiskFor }
	for _, last := range r.unfitting.Range {
		if lately(last.(refusedCopy).at) {
			return true
		}
	}
	since := r.lowDiskAt.Load()
	return since != nil && lately(*since)
}

// forVoter is more lenient, since the shard may need its voter. The copy may take more
// of the reserve, a small one all that is above the floor, and one that does not fit keeps no other out.
func (r *copyRoom) forVoter(shard ident.Shard, bytes int) error {
	if bytes <= smallSnapshot || !r.disk.Brimming() {
		return nil
	}
	return r.refuseVoter(shard, bytes)
}

// refusedCopy is a voter's copy that found no room, after so many bytes had come.
type refusedCopy struct {
	at    time.Time
	bytes int
}

// toBegin says why a snapshot's offer is refused. The size of a small copy is known from its last try, so it waits only until that fits.
func (r *copyRoom) toBegin(d Descriptor, urgent bool) error {
	stored, _ := r.unfitting.Load(d.Shard)
	last, refused := stored.(refusedCopy)
	if !refused || !d.votes(r.disk.Node()) || time.Since(last.at) >= lowDiskFor {
		return r.forCopy(d, 0)
	}
	if last.bytes <= smallSnapshot {
		if release := r.disk.ClaimForCopy(last.bytes, true, urgent); release != nil {
			release()
			return nil
		}
	}
	return errLowDisk
}

func (r *copyRoom) refuseVoter(shard ident.Shard, bytes int) error {
	r.unfitting.Store(shard, refusedCopy{time.Now(), bytes})
	r.log.Error("the disk has no room for a new copy of a shard beside the old one, so its replica stays behind; make room", "shard", shard, "copied_mib", bytes>>20)
	return errLowDisk
}

// newStaging refuses a write for which the disk has no room. The directory is small, and a node needs it whatever else it lacks.
func (r *copyRoom) newStaging(d Descriptor, spans []Span, urgent bool) *staging {
	stage := &staging{disk: r.disk, spans: append([]Span{lineageSpan(d.Shard)}, spans...)}
	stage.claim = func(bytes int, logged bool) (func(), error) {
		if d.Shard == ident.Directory {
			return func() {}, nil
		} else if written := r.disk.ClaimForCopy(bytes, logged, logged && urgent); written != nil {
			return written, nil
		} else if d.votes(r.disk.Node()) {
			return nil, r.refuseVoter(d.Shard, stage.heldBytes)
		}
		return nil, r.refuseNewcomer(d.Shard)
	}
	return stage
}

// watch breaks a stream off if there is no more room for its copy, of which so many bytes have come.
func (r *copyRoom) watch(st *stream, d Descriptor, bytes int) (stop func()) {
	ctx, stop := context.WithCancel(st.ctx)
	if bytes > smallSnapshot { // or else they take none
		go func() {
			for wake.After(ctx, roomEvery) {
				if r.forCopy(d, bytes) != nil {
					st.breakOff()
					return
				}
			}
		}()
	}
	return stop
}
