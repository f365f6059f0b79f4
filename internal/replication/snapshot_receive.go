package replication

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

var errNeedless = errors.New("the replica has all that the snapshot holds")

var errLowDisk = errors.New("the disk is nearly full")

// No replica is worth a node. Its copy stops before the disk is full, and is not begun again for
// lowDiskFor after that, or the disk would be filled and emptied without a pause.
const lowDiskFor = 30 * time.Second

// roomEvery is less than compactions need to write an eighth of the reserve.
const roomEvery = 50 * time.Millisecond

// roomForCopy says why a snapshot cannot go on, of which so many bytes have come.
func (s *Store) roomForCopy(d Descriptor, bytes int) error {
	if d.votes(s.self) {
		return s.roomForVoter(d.Shard, bytes)
	} else if since := s.lowDiskAt.Load(); since != nil && time.Since(*since) < lowDiskFor {
		return errLowDisk
	} else if s.Disk.AlmostFull() {
		return s.refuseNewcomer(d.Shard)
	}
	return nil
}

func (s *Store) refuseNewcomer(shard ident.Shard) error {
	s.lowDiskAt.Store(new(time.Now()))
	s.Env.Log.Error("the disk is too full for a new replica, whose move or rebuild waits; make room", "shard", shard)
	aside, _ := s.Disk.SetAside() // it is only advice
	for _, old := range aside {
		s.Env.Log.Error("a disk that was set aside takes room that a rebuild needs; unless this node soon deletes it, move its folder to another disk",
			"path", old.Path)
	}
	return errLowDisk
}

// LowDisk reports whether a snapshot, a newcomer's or a voter's, has lately been refused for want of room.
func (s *Store) LowDisk() bool {
	lately := func(since time.Time) bool { return time.Since(since) < 2*lowDiskFor }
	for _, last := range s.unfitting.Range {
		if lately(last.(refusedCopy).at) {
			return true
		}
	}
	since := s.lowDiskAt.Load()
	return since != nil && lately(*since)
}

// roomForVoter is more lenient, since the shard may need its voter. The copy may take more
// of the reserve, a small one all that is above the floor, and one that does not fit keeps no other out.
func (s *Store) roomForVoter(shard ident.Shard, bytes int) error {
	if bytes <= smallSnapshot || !s.Disk.Brimming() {
		return nil
	}
	return s.refuseVoter(shard, bytes)
}

// refusedCopy is a voter's copy that found no room, after so many bytes had come.
type refusedCopy struct {
	at    time.Time
	bytes int
}

// roomToBegin says why a snapshot's offer is refused. The size of a small copy is known from its last try, so it waits only until that fits.
func (s *Store) roomToBegin(d Descriptor, urgent bool) error {
	stored, _ := s.unfitting.Load(d.Shard)
	last, refused := stored.(refusedCopy)
	if !refused || !d.votes(s.self) || time.Since(last.at) >= lowDiskFor {
		return s.roomForCopy(d, 0)
	}
	if last.bytes <= smallSnapshot {
		if release := s.Disk.ClaimForCopy(last.bytes, true, urgent); release != nil {
			release()
			return nil
		}
	}
	return errLowDisk
}

func (s *Store) refuseVoter(shard ident.Shard, bytes int) error {
	s.unfitting.Store(shard, refusedCopy{time.Now(), bytes})
	s.Env.Log.Error("the disk has no room for a new copy of a shard beside the old one, so its replica stays behind; make room", "shard", shard, "copied_mib", bytes>>20)
	return errLowDisk
}

// newStaging refuses a write for which the disk has no room. The directory is small, and a node needs it whatever else it lacks.
func (s *Store) newStaging(d Descriptor, urgent bool) *staging {
	stage := &staging{disk: s.Disk, spans: append([]Span{lineageSpan(d.Shard)}, s.machine(d.Shard).Spans(d)...)}
	stage.claim = func(bytes int, logged bool) (func(), error) {
		if d.Shard == ident.Directory {
			return func() {}, nil
		} else if written := s.Disk.ClaimForCopy(bytes, logged, logged && urgent); written != nil {
			return written, nil
		} else if d.votes(s.self) {
			return nil, s.refuseVoter(d.Shard, stage.heldBytes)
		}
		return nil, s.refuseNewcomer(d.Shard)
	}
	return stage
}

func (s *Store) receiveSnapshot(from ident.Node, conn net.Conn) {
	st, closeStream := s.newStream(s.ctx, from, conn)
	defer closeStream()
	verdict := new(pb.Verdict)
	stop := s.sayPending(st)
	err := s.takeSnapshot(st, from)
	stop()
	switch {
	case errors.Is(err, errNeedless):
		verdict.Needless = true
	case err != nil:
		verdict.Refusal = err.Error()
	}
	_ = st.write(verdict) // a sender that misses it offers again
}

// sayPending keeps a snapshot's sender waiting, and so keeping its log, while this node is what it waits for.
// A slow disk may take any time, and would take as long again over another snapshot. One that hangs ends its node.
// It also says so while bytes come, for on a narrow link those may have left the sender long ago. While it waits
// and none do, it says nothing, so a link that loses the chunks still times out.
func (s *Store) sayPending(st *stream) (stop func()) {
	stopped := make(chan struct{})
	var saying sync.WaitGroup
	saying.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(streamTimeout / 10):
			}
			if st.moved.Swap(false) || !st.awaiting.Load() {
				_ = st.write(&pb.Verdict{Pending: true}) // the next read finds a broken stream
			}
		}
	})
	return func() {
		close(stopped)
		saying.Wait()
	}
}

func (s *Store) takeSnapshot(st *stream, from ident.Node) error {
	var offer pb.Offer
	if err := st.read(&offer, nil); err != nil {
		return err
	}
	if offer.Applied == nil || offer.Desc.GetStart() > offer.Desc.GetEnd() || offer.Desc.GetEnd() > ident.Slices {
		return errors.New("malformed offer")
	}
	if !s.checkIncarnation(from) {
		return errors.New("the sender has yet to own to its earlier boots")
	}
	rows := at(descriptorOf(offer.Desc), offer.Applied)
	ctx, cancel := context.WithTimeout(s.ctx, streamTimeout/2)
	defer cancel()
	if offer.Urgent {
		s.throttle.lift(streamTimeout / 2)
	}
	if s.receiving.take(ctx) != nil {
		return errors.New("busy with other snapshots")
	}
	defer s.receiving.give()
	if err := s.rebuild(func() error { return s.wants(rows, s.group(rows.desc.Shard), nil) }); err != nil {
		return err
	}
	if err := s.roomToBegin(rows.desc, offer.Urgent); err != nil {
		return err
	}
	if err := st.write(new(pb.Verdict)); err != nil {
		return err
	}

	shard := rows.desc.Shard
	ancestors := ancestryFor(&offer, s.group(shard))
	stage := s.newStaging(rows.desc, offer.Urgent)
	defer stage.discard()
	if err := s.takeChunks(st, rows.desc, stage, ancestors); err != nil {
		return err
	}
	if err := s.rebuild(func() error { return s.install(rows, stage, ancestors) }); err != nil {
		if g := s.group(shard); g != nil && errors.Is(err, errNoDescendant) {
			ancestors.refuseFork(g, from)
		}
		return err
	}
	s.metrics.snapshots.Inc()
	s.Env.Log.Debug("snapshot installed", "shard", rows.desc.Shard, "from", from, "index", rows.applied.Index)
	return nil
}

// takeChunks stages a snapshot's rows while there is room for them. It also looks at that between chunks: the
// next may take seconds to come, and meanwhile a compaction could need what the copy has taken.
func (s *Store) takeChunks(st *stream, d Descriptor, stage *staging, ancestors *ancestry) error {
	var chunk pb.Chunk
	use := func() error {
		defer func() { // the frame goes to another stream, so nothing may point into it any more
			chunk.Keys, chunk.Values = slices.Delete(chunk.Keys, 0, len(chunk.Keys)), slices.Delete(chunk.Values, 0, len(chunk.Values))
		}()
		if err := stage.add(&chunk); err != nil {
			return err
		}
		s.metrics.snapshotBytes.Add(float64(chunk.SizeVT()))
		return ancestors.note(&chunk)
	}
	for !chunk.Last {
		if chunk.Urgent {
			s.throttle.lift(urgentFor)
		}
		s.throttle.wait(st.ctx, chunkBytes)
		s.Queue.Yield()
		stop := s.watchRoom(st, d, stage.heldBytes)
		err := st.read(chunkInPlace{&chunk}, use)
		if stop(); err != nil {
			return err
		}
		if err := s.roomForCopy(d, stage.heldBytes); err != nil {
			return err
		}
	}
	return nil
}

// chunkInPlace leaves a chunk's rows in its frame.
type chunkInPlace struct{ *pb.Chunk }

func (c chunkInPlace) UnmarshalVT(frame []byte) error { return c.UnmarshalVTUnsafe(frame) }

// watchRoom breaks a stream off if there is no more room for its copy, of which so many bytes have come.
func (s *Store) watchRoom(st *stream, d Descriptor, bytes int) (stop func()) {
	ctx, stop := context.WithCancel(st.ctx)
	if bytes > smallSnapshot { // or else they take none
		go func() {
			for wake.After(ctx, roomEvery) {
				if s.roomForCopy(d, bytes) != nil {
					st.breakOff()
					return
				}
			}
		}()
	}
	return stop
}

// wants says why a snapshot must not replace g, which may be nil.
//
// A snapshot is committed state, so it does not matter who sends it. What matters
// is that the replica forgets nothing that it acknowledged and that could still
// commit. So if its log holds the snapshot's last entry, the log is kept.
// Once the snapshot's ancestors have come, they must include what the replica has committed.
func (s *Store) wants(rows saved, g *group, ancestors *ancestry) error {
	d := rows.desc
	self, member := d.on(s.self)
	var grave pb.Tombstone
	if !s.started.Load() {
		return errNotStarted
	}
	if err := get(s.Disk.DB, rowKey(d.Shard, rowTombstone), &grave); err != nil && !errors.Is(err, disk.ErrNotFound) {
		return s.fatal(err)
	}
	if !member || self.ID == 0 || !newer(d.Epoch, self.ID, grave.Epoch, grave.Replica) {
		return errors.New("the snapshot has no living replica on this node")
	}
	if s.isObsolete(d) {
		return errors.New("the shard has since been recovered by force")
	}
	if other := s.overlapping(d); other != nil {
		return fmt.Errorf("shard %d here has not split yet", other.shard)
	}
	if g == nil || newer(d.Epoch, self.ID, g.epoch, g.id) {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	term, err := g.entries.Term(rows.applied.Index)
	if g.id != self.ID || g.epoch != d.Epoch || rows.applied.Index <= g.hard.commit || err == nil && term == rows.applied.Term {
		return errNeedless
	}
	if ancestors != nil {
		return ancestors.check(g)
	}
	return nil
}

// newer orders the replicas of one shard that a node may have had.
func newer(epoch uint32, id uint64, thanEpoch uint32, thanID uint64) bool {
	return epoch > thanEpoch || epoch == thanEpoch && id > thanID
}

// install replaces the shard's replica, if there is one, with the snapshot.
func (s *Store) install(rows saved, stage *staging, ancestors *ancestry) error {
	if stage.heldBytes <= smallSnapshot {
		written, err := stage.claim(stage.heldBytes, true)
		if err != nil {
			return err
		}
		defer written()
	}
	d := rows.desc
	old := s.group(d.Shard)
	if old != nil {
		s.shut(old)
	}
	if refusal := s.wants(rows, old, ancestors); refusal != nil { // the replica ran on during the copy
		if old != nil {
			return errors.Join(refusal, s.fatal(s.open(d.Shard)))
		}
		return refusal
	}

	rows.hard.Recalled = s.recalledAtInstall(d, old)
	after := s.Disk.DB.NewBatch()
	defer after.Close()
	if old != nil {
		if self, _ := d.on(s.self); old.id == self.ID && old.epoch == d.Epoch && old.hard.term >= rows.hard.Term {
			rows.hard.Term, rows.hard.Vote = old.hard.term, old.hard.vote // the same member must not vote twice in a term
		}
		purgeSpans(after, append(s.machine(d.Shard).Spans(d), disk.EntrySpan(d.Shard))...)
	}
	// Slices that were split off meanwhile come with snapshots of their own, if they can.
	left, err := s.remnantsAround(after, d.Range, old)
	if err != nil {
		return s.fatal(err)
	}
	if err := stage.commit(rows, left, after); err != nil {
		return s.fatal(err)
	}
	if err := s.open(d.Shard); err != nil {
		return s.fatal(err)
	}
	if old != nil { // it is no less behind for being opened anew
		g := s.group(d.Shard)
		g.do(func() { g.graceFrom = 0 })
	}
	return nil
}
