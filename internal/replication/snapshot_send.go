package replication

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

var errSnapshotRefused = errors.New("refused")

// copyIfNeeded follows Raft's cue for a snapshot. Raft knows nothing of one that was sent because
// the replica was missing, and would send the shard again. It is made to probe the log instead.
func (g *group) copyIfNeeded(id uint64) {
	if p := g.peers[id]; p != nil && !p.copying && p.applied >= g.entries.truncated() && p.catchingUp(g.store.now()) {
		g.raft.ReportSnapshot(id, raft.SnapshotFinish)
		return
	}
	g.copyTo(id)
}

// copyTo sends a snapshot to a replica that is missing or behind the log's start.
//
// A candidate does so too. A voter that slept through a split or the founding has
// no replica to vote with, and there may be no leader until it has one.
func (g *group) copyTo(id uint64) {
	s, p := g.store, g.peers[id]
	if g.role == raft.StateFollower || p == nil || p.copying {
		return
	}
	if s.now() < p.copyAt {
		g.raft.ReportSnapshot(id, raft.SnapshotFailure) // Raft will ask again
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	p.copying, p.endCopy = true, cancel
	began := s.now()
	s.tasks.Go(func() { g.watchNeed(ctx, id) })
	s.tasks.Go(func() {
		defer cancel()
		status := raft.SnapshotFinish
		err := g.sendSnapshot(ctx, p.node)
		if err != nil {
			status = raft.SnapshotFailure
			g.log.Debug("snapshot not delivered", "to", p.node, "err", err)
		}
		g.do(func() {
			p.copying, p.copyAt = false, s.now()+beat
			if ctx.Err() == nil { // or else it was given up here, which says nothing of the link
				p.misses.note(err, s.now())
			}
			if status == raft.SnapshotFinish {
				p.catchUp = beginCatchUp(s.now(), s.now()-began)
			}
			g.raft.ReportSnapshot(id, status)
		})
	})
}

// sendSnapshot streams the shard's rows as of one applied entry.
func (g *group) sendSnapshot(ctx context.Context, to ident.Node) error {
	s := g.store
	done, err := s.sending.reserve(ctx, to, 1)
	if err != nil {
		return err
	}
	defer done()
	if !g.do(func() {}) {
		return ErrLeadOver
	}
	view := s.Disk.DB.NewSnapshot()
	defer view.Close()
	rows, err := load(view, g.shard)
	if err != nil {
		return err
	}

	var offer *pb.Offer
	if !g.do(func() { offer = g.offerOf(rows) }) {
		return ErrLeadOver
	}

	dialling, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	conn, err := s.Transport.Stream(dialling, to, transport.KindSnapshot)
	if err != nil {
		return err
	}
	st, closeStream := s.newStream(ctx, to, conn)
	defer closeStream()
	offer.Urgent = s.copyIsAwaited()
	if err := st.write(offer); err != nil {
		return err
	}
	if needless, err := awaitVerdict(st); err != nil || needless {
		return err
	}
	// The receiver may be slow to take the chunks, too, so it is heard meanwhile.
	verdict := make(chan error, 1)
	s.tasks.Go(func() {
		_, err := awaitVerdict(st)
		verdict <- err
	})

	chunk, size := spareChunks.Get().(*gatheredChunk), 0
	defer chunk.release()
	var sendErr error
	slicer := admission.Slicer{Queue: s.Queue}
	send := func(key, value []byte) bool {
		if size += len(key) + len(value); size < chunkBytes {
			chunk.Keys, chunk.Values = append(chunk.Keys, chunk.keep(key)), append(chunk.Values, chunk.keep(value))
			return true
		}
		slicer.Step()
		// The last row, which may be large, is sent from where it lies.
		chunk.Keys, chunk.Values = append(chunk.Keys, key), append(chunk.Values, value)
		s.throttle.wait(ctx, size)
		chunk.Urgent = s.copyIsAwaited()
		var release func()
		if release, sendErr = s.memory.out.reserve(ctx, to, size); sendErr == nil {
			sendErr = st.write(chunk)
			release()
		}
		chunk.empty()
		size = 0
		return sendErr == nil
	}
	if err = g.scanLineage(rows.applied.Index, send); err == nil && sendErr == nil {
		err = scan(view, g.machine.Spans(rows.desc), nil, send)
	}
	// Rows that could not be read must never arrive as a shorter snapshot.
	if err := errors.Join(s.fatal(err), sendErr); err != nil {
		return err
	}
	chunk.Last = true
	if err := st.write(chunk); err != nil {
		return err
	}
	return <-verdict
}

// A gatheredChunk is one whose memory serves for the next, and for the next snapshot's.
type gatheredChunk struct {
	pb.Chunk
	bytes []byte
}

var spareChunks = sync.Pool{New: func() any { return new(gatheredChunk) }}

func (c *gatheredChunk) keep(b []byte) []byte {
	c.bytes = append(c.bytes, b...)
	return c.bytes[len(c.bytes)-len(b):]
}

func (c *gatheredChunk) empty() {
	clear(c.Keys)
	clear(c.Values)
	c.Keys, c.Values, c.Last, c.Urgent, c.bytes = c.Keys[:0], c.Values[:0], false, false, c.bytes[:0]
}

func (c *gatheredChunk) release() {
	c.empty()
	spareChunks.Put(c)
}

// awaitVerdict waits for as long as the receiver says that it is at work. See [Store.overfull] for the limit.
func awaitVerdict(st *stream) (needless bool, err error) {
	v := &pb.Verdict{Pending: true}
	for v.Pending {
		v = new(pb.Verdict)
		if err := st.read(v, nil); err != nil {
			return false, err
		}
	}
	if v.Refusal != "" {
		return false, fmt.Errorf("%w: %s", errSnapshotRefused, v.Refusal)
	}
	return v.Needless, nil
}
