package replication

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// write is one group's change to its log. Any part may be absent.
type write struct {
	g        *group
	hard     *pb.HardState
	entries  []*raftpb.Entry
	oldLast  uint64 // where the log ended before entries
	truncate *pb.Mark
	lineage  lineageChange
	purge    bool              // what is truncated must leave the disk
	readable *raftpb.Message   // released once this write and all before it are in the store
	then     []*raftpb.Message // released once they are synced
	synced   func()            // likewise run, under the group's lock

	encoded []codec.Buffer // the entries, for as long as a batch has them

	flushed chan struct{} // instead of all the above
}

func (wr write) mustSync() bool { return wr.hard != nil || len(wr.entries) > 0 }

// maxUnsynced is how many batches may wait for the disk before the writer does too.
const maxUnsynced = 64

// writeBatchBytes bounds a batch's entries, of which there are three more copies on their way into the store.
const writeBatchBytes = 8 << 20

// writer makes the log writes of all groups durable. Its queue is bounded by what
// followers let in (see fetch.go), and what leaders' journals propose.
//
// It has two stages. The first puts what is queued into the store, a batch at a time,
// and does not wait for the sync. The second waits, and releases the votes and
// acknowledgements, this replica's own too. So only synced copies count toward a majority.
//
// Between the two, an entry that others have committed may already be applied. A
// leader thus answers when any majority has synced, even one without its own disk.
// No crash can keep the rows and lose the entry, which precedes them in the write-ahead log.
type writer struct {
	disk *disk.Disk
	wake chan struct{}
	quit chan struct{}
	done chan struct{}

	unsynced chan writeBatch // from the first stage to the second
	cork     *transport.Cork // on what one sync releases

	mu    sync.Mutex
	queue []write
	heard atomic.Bool // some of them came from a peer
}

// writeBatch is the writes that go into the store together.
type writeBatch struct {
	writes []write
	sync   *disk.Pending // nil if none of them needs one
}

func startWriter(s *Store) *writer {
	w := &writer{
		disk: s.Disk, wake: make(chan struct{}, 1), quit: make(chan struct{}), done: make(chan struct{}),
		unsynced: make(chan writeBatch, maxUnsynced), cork: s.Transport.NewCork(),
	}
	go w.writeLoop()
	go w.acknowledgeLoop()
	return w
}

func (w *writer) add(wr write) {
	w.hold(wr)
	wake.Up(w.wake)
}

// hold queues a write without waking the writer. It goes with the next that is added, or at [writer.start].
func (w *writer) hold(wr write) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, wr)
}

// addHeard queues a write for a peer's message. The writer is woken once the rest of that packet is read.
func (w *writer) addHeard(wr write) {
	w.hold(wr)
	w.heard.Store(true)
}

func (w *writer) startHeard() {
	if w.heard.Load() && w.heard.Swap(false) {
		w.start()
	}
}

// start has the writes that are held go ahead.
func (w *writer) start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) > 0 {
		wake.Up(w.wake)
	}
}

// flush waits for the writes added so far.
func (w *writer) flush() {
	flushed := make(chan struct{})
	w.add(write{flushed: flushed})
	select {
	case <-flushed:
	case <-w.done:
	}
}

func (w *writer) close() {
	close(w.quit)
	<-w.done
}

func (w *writer) writeLoop() {
	defer close(w.unsynced)
	for {
		select {
		case <-w.wake:
		case <-w.quit:
			return
		}
		r, err := w.begin()
		if err != nil {
			w.disk.Fail(err)
			return
		}
		for _, wr := range r.writes {
			if wr.g != nil {
				wr.g.stored(wr)
			}
		}
		w.unsynced <- r
	}
}

// begin puts the next batch into the store.
func (w *writer) begin() (r writeBatch, err error) {
	w.mu.Lock()
	r.writes, w.queue = cutWriteBatch(w.queue)
	if len(w.queue) > 0 {
		wake.Up(w.wake)
	}
	w.mu.Unlock()

	batch := w.disk.DB.NewBatch()
	defer r.unstage(batch) // the store has its own copies, so these need not wait for the sync
	mustSync := false
	for i := range r.writes {
		wr := &r.writes[i]
		if disk.Try == "unlogged" && wr.truncate != nil && wr.g.shard != ident.Directory {
			truncation := w.disk.DB.NewBatch()
			wr.stage(truncation)
			if err := errors.Join(truncation.CommitUnlogged(false), truncation.Close()); err != nil {
				return r, err
			}
			continue
		}
		wr.stage(batch)
		mustSync = mustSync || wr.mustSync()
	}
	if mustSync {
		r.sync, err = w.disk.Begin(batch)
		return r, err
	}
	return r, batch.Commit()
}

// cutWriteBatch takes one write, and as many more as keep their entries within [writeBatchBytes].
func cutWriteBatch(queue []write) (first, rest []write) {
	bytes := 0
	for i := range queue {
		for _, e := range queue[i].entries {
			if bytes += len(e.Data); bytes > writeBatchBytes && i > 0 {
				return slices.Clone(queue[:i]), slices.Clone(queue[i:]) // or each would keep the other's entries in memory
			}
		}
	}
	return queue, nil
}

func (w *writer) acknowledgeLoop() {
	defer close(w.done)
	var failure error
	for r := range w.unsynced {
		if r.sync != nil {
			if !r.sync.Synced() {
				w.cork.Flush()
			}
			// What a failed sync left on the disk is unknowable. Acknowledge nothing more.
			failure = cmp.Or(failure, r.sync.Wait())
		}
		for i := range r.writes {
			if wr := &r.writes[i]; wr.flushed != nil {
				close(wr.flushed)
			} else if failure == nil {
				wr.g.do(wr.acknowledge)
			}
		}
		if len(w.unsynced) == 0 {
			w.cork.Flush()
		}
	}
}

func (wr *write) acknowledge() {
	g := wr.g
	g.writing--
	g.written++
	g.syncedTerm = max(g.syncedTerm, wr.hard.GetTerm())
	g.releaseBy(g.store.writer.cork, wr.then)
	if wr.synced != nil {
		wr.synced()
	}
	wake.Up(g.progressed)
}

func (r writeBatch) unstage(b *disk.Batch) {
	b.Close()
	for _, wr := range r.writes {
		for i := range wr.encoded {
			wr.encoded[i].Release()
		}
	}
}

func (wr *write) stage(b *disk.Batch) {
	if wr.g == nil {
		return
	}
	shard := wr.g.shard
	wr.encoded = make([]codec.Buffer, len(wr.entries))
	for i, e := range wr.entries {
		b.SetEntry(shard, e.GetIndex(), wr.encoded[i].Encode(wireEntry(e)))
	}
	if n := len(wr.entries); n > 0 {
		b.DeleteEntries(shard, wr.entries[n-1].GetIndex()+1, wr.oldLast+1)
	}
	if wr.hard != nil {
		put(b, rowKey(shard, rowHardState), wr.hard)
	}
	if wr.truncate != nil {
		b.DeleteEntries(shard, 0, wr.truncate.Index+1)
		put(b, rowKey(shard, rowTruncated), wr.truncate)
		wr.lineage.stage(b, shard, wr.g.epoch)
	}
	if wr.purge {
		b.Purge(disk.EntrySpan(shard))
	}
}
