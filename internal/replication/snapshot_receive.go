package replication

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

var errNeedless = errors.New("the replica has all that the snapshot holds")

// LowDisk reports whether a snapshot has lately been refused for want of room.
func (s *Store) LowDisk() bool { return s.room.refusedLately() }

func (s *Store) receiveSnapshot(from ident.Node, conn net.Conn) {
	st, closeStream := newStream(s.ctx, from, conn, s.memory)
	defer closeStream()
	verdict := new(pb.Verdict)
	stop := st.sayPending()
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

func (s *Store) takeSnapshot(st *stream, from ident.Node) error {
	var offer pb.Offer
	if err := st.read(&offer, nil); err != nil {
		return err
	}
	if offer.Applied == nil || offer.Desc.GetStart() > offer.Desc.GetEnd() || offer.Desc.GetEnd() > ident.Slices {
		return errors.New("malformed offer")
	}
	if !s.Peers.CheckIncarnation(from) {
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
	if err := s.rebuild(func() error { return s.wants(rows, s.groups.get(rows.desc.Shard), nil) }); err != nil {
		return err
	}
	if err := s.room.toBegin(rows.desc, offer.Urgent); err != nil {
		return err
	}
	if err := st.write(new(pb.Verdict)); err != nil {
		return err
	}

	shard := rows.desc.Shard
	ancestors := ancestryFor(&offer, s.groups.get(shard))
	stage := s.room.newStaging(rows.desc, s.machine(shard).Spans(rows.desc), offer.Urgent)
	defer stage.discard()
	if err := s.takeChunks(st, rows.desc, stage, ancestors); err != nil {
		return err
	}
	if err := s.rebuild(func() error { return s.install(rows, stage, ancestors) }); err != nil {
		if g := s.groups.get(shard); g != nil && errors.Is(err, errNoDescendant) {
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
		stop := s.room.watch(st, d, stage.heldBytes)
		err := st.read(chunkInPlace{&chunk}, use)
		if stop(); err != nil {
			return err
		}
		if err := s.room.forCopy(d, stage.heldBytes); err != nil {
			return err
		}
	}
	return nil
}

// chunkInPlace leaves a chunk's rows in its frame.
type chunkInPlace struct{ *pb.Chunk }

func (c chunkInPlace) UnmarshalVT(frame []byte) error { return c.UnmarshalVTUnsafe(frame) }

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
	if other := s.groups.overlapping(d); other != nil {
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
	old := s.groups.get(d.Shard)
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
		g := s.groups.get(d.Shard)
		g.do(func() { g.graceFrom = 0 })
	}
	return nil
}
