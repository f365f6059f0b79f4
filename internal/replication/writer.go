package replication

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/disk"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/wake"
)

// write is one group's change to its log. Any part may be absent.
type write struct {
	g        *group
	hard     *pb.HardState
	entries  []*raftpb.Entry
	oldLast  uint64 // where the log ended before entries
	truncate *pb.Mark
	then     []*raftpb.Message // released once this write and all before it are done

	flushed chan struct{} // instead of all the above
}

func (wr write) mustSync() bool { return wr.hard != nil || len(wr.entries) > 0 }

// writer makes the log writes of all groups durable, one shared sync at a time.
// Its queue is bounded by what Raft lets each group have in flight.
type writer struct {
	disk *disk.Disk
	wake chan struct{}
	quit chan struct{}
	done chan struct{}

	gauge gauge
	gate  gate
	paced prometheus.Counter

	mu    sync.Mutex
	queue []write
}

func startWriter(s *Store) *writer {
	w := &writer{
		disk: s.Disk, wake: make(chan struct{}, 1), quit: make(chan struct{}), done: make(chan struct{}),
		gauge: gauge{store: s}, gate: gate{transport: s.Transport}, paced: s.metrics.paced,
	}
	go w.run()
	return w
}

func (w *writer) add(wr write) {
	w.mu.Lock()
	w.queue = append(w.queue, wr)
	w.mu.Unlock()
	wake.Up(w.wake)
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

func (w *writer) run() {
	defer close(w.done)
	var writes []write
	for {
		select {
		case <-w.wake:
		case <-w.quit:
			return
		}
		began := time.Now()
		w.mu.Lock()
		writes, w.queue = w.queue, writes[:0]
		w.mu.Unlock()

		if err := w.commit(writes); err != nil {
			// What a failed sync left on the disk is unknowable. Acknowledge nothing more.
			w.disk.Fail(err)
			return
		}
		wrote := 0
		for _, wr := range writes {
			for _, e := range wr.entries {
				wrote += len(e.Data)
			}
			if wr.flushed != nil {
				close(wr.flushed)
				continue
			}
			wr.g.do(func() {
				wr.g.writing--
				wr.g.release(wr.then)
			})
		}
		clear(writes)
		w.pace(began, wrote)
	}
}

func (w *writer) commit(writes []write) error {
	b := w.disk.DB.NewBatch()
	defer b.Close()
	mustSync := false
	for _, wr := range writes {
		wr.stage(b)
		mustSync = mustSync || wr.mustSync()
	}
	if mustSync {
		return w.disk.Sync(b)
	}
	return b.Commit(pebble.NoSync)
}

func (wr write) stage(b *pebble.Batch) {
	if wr.g == nil {
		return
	}
	shard := wr.g.shard
	for _, e := range wr.entries {
		put(b, logKey(shard, e.GetIndex()), wireEntry(e))
	}
	if n := len(wr.entries); n > 0 {
		if last := wr.entries[n-1].GetIndex(); last < wr.oldLast {
			clearSpans(b, Span{logKey(shard, last+1), logKey(shard, wr.oldLast+1)})
		}
	}
	if wr.hard != nil {
		put(b, rowKey(shard, rowHardState), wr.hard)
	}
	if wr.truncate != nil {
		clearSpans(b, Span{logKey(shard, 0), logKey(shard, wr.truncate.Index+1)})
		put(b, rowKey(shard, rowTruncated), wr.truncate)
	}
}
