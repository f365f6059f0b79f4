package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

var errSnapshotRefused = errors.New("refused")

// copyIfNeeded follows Raft's cue for a snapshot. Raft knows nothing of one that was sent because
// the replica was missing, and would send the shard again. It is made to probe the log instead.
func (g *group) copyIfNeeded(id uint64) {
	if p := g.peers.byID[id]; p != nil && !p.copying && p.applied >= g.entries.truncated() && p.catchingUp(g.store.now()) {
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
	s, p := g.store, g.peers.byID[id]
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
	spans := []Span{{Start: rowKey(g.shard, 0), End: rowKey(g.shard, rowTombstone)}}
	if !g.do(func() { spans = append(spans, g.machine.Spans(g.desc)...) }) { // a later split only narrows them
		return ErrLeadOver
	}
	view := s.Disk.DB.NewSnapshot(spans...)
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
	st, closeStream := newStream(ctx, to, conn, s.memory)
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

	out := chunkSender{chunk: spareChunks.Get().(*gatheredChunk), slicer: admission.Slicer{Queue: s.Queue}}
	defer out.chunk.release()
	out.deliver = func(chunk *pb.Chunk, size int) error {
		s.throttle.wait(ctx, size)
		chunk.Urgent = s.copyIsAwaited()
		release, err := s.memory.out.reserve(ctx, to, size)
		if err != nil {
			return err
		}
		defer release()
		return st.write(chunk)
	}
	if err = g.scanLineage(rows.applied.Index, out.add); err == nil {
		err = out.addAll(view, g.machine.Spans(rows.desc))
	}
	// Rows that could not be read must never arrive as a shorter snapshot.
	if err := errors.Join(s.fatal(err), out.err); err != nil {
		return err
	}
	out.chunk.Last = true
	if err := st.write(out.chunk); err != nil {
		return err
	}
	return <-verdict
}

// chunkSender gathers rows, and delivers each chunk that they fill.
type chunkSender struct {
	deliver func(_ *pb.Chunk, size int) error
	slicer  admission.Slicer

	chunk *gatheredChunk
	size  int
	err   error // of a delivery, after which it takes no more
}

// add reports whether it takes more rows.
func (c *chunkSender) add(key, value []byte) bool {
	c.size += len(key) + len(value)
	if c.size < chunkBytes {
		c.chunk.Keys, c.chunk.Values = append(c.chunk.Keys, c.chunk.keep(key)), append(c.chunk.Values, c.chunk.keep(value))
		return true
	}
	// The last row, which may be large, is sent from where it lies.
	c.chunk.Keys, c.chunk.Values = append(c.chunk.Keys, key), append(c.chunk.Values, value)
	c.flush()
	return c.err == nil
}

func (c *chunkSender) flush() {
	c.err = c.deliver(&c.chunk.Chunk, c.size)
	c.chunk.empty()
	c.size = 0
}

// addAll reads a chunk at a time. An iterator keeps a window of the memtable, so none stays open while
// a chunk waits for the receiver, unless it lends that a row which is too large to be copied.
func (c *chunkSender) addAll(r disk.Reader, spans []Span) error {
	for from := []byte{}; from != nil && c.err == nil; {
		var next []byte
		sent := false
		err := scan(r, spans, from, func(key, value []byte) bool {
			if sent || c.size > 0 && c.size+len(key)+len(value) >= chunkBytes {
				next = bytes.Clone(key)
				return false
			}
			c.slicer.Step()
			sent = len(key)+len(value) >= chunkBytes
			return c.add(key, value)
		})
		if err != nil {
			return err
		} else if next != nil && !sent {
			c.flush()
		}
		from = next
		for len(spans) > 1 && !spans[0].Contains(from) {
			spans = spans[1:]
		}
	}
	return nil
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
