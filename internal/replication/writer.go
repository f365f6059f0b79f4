package replication

import (
	"github.com/keelhaul/keelhaul/internal/knob"
	"sync"
	"sync/atomic"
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
	disk    *disk.Disk
	wake    chan struct{}
	quit    chan struct{}
	done    chan struct{}
	syncing chan round

	unsynced atomic.Int64
	gauge    gauge
	gate     gate
	paced    prometheus.Counter

	mu    sync.Mutex
	queue []write
}

func startWriter(s *Store) *writer {
	w := &writer{
		disk: s.Disk, wake: make(chan struct{}, 1), quit: make(chan struct{}), done: make(chan struct{}),
		syncing: make(chan round, 64),
		gauge:   gauge{store: s}, gate: gate{transport: s.Transport}, paced: s.metrics.paced,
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

type round struct {
	writes  []write
	batch   *pebble.Batch
	pending *disk.Pending
	idle    chan struct{}
	began   time.Time
}

func (w *writer) run() {
	var acker sync.WaitGroup
	acker.Go(func() {
		for r := range w.syncing {
			if r.idle != nil {
				close(r.idle)
				continue
			}
			w.finish(r)
			if r.pending != nil {
				w.gate.release(w.gate.want.Load() && time.Since(r.began) < roundLength())
			}
		}
	})
	defer close(w.done)
	defer acker.Wait()
	defer close(w.syncing)
	piped := false
	for {
		select {
		case <-w.wake:
		case <-w.quit:
			return
		}
		r := round{began: time.Now(), batch: w.disk.DB.NewBatch()}
		w.mu.Lock()
		r.writes, w.queue = w.queue, nil
		w.mu.Unlock()
		mustSync, wrote := false, 0
		for _, wr := range r.writes {
			wr.stage(r.batch)
			mustSync = mustSync || wr.mustSync()
			for _, e := range wr.entries {
				wrote += len(e.Data)
			}
		}
		var err error
		if mustSync {
			r.pending = new(w.disk.Begin(r.batch))
			err = r.pending.Err
		} else {
			err = r.batch.Commit(pebble.NoSync)
		}
		if err != nil {
			w.disk.Fail(err)
			return
		}
		if knob.Pipe.Load() == 0 {
			if piped {
				idle := make(chan struct{})
				w.syncing <- round{idle: idle}
				<-idle
			}
			piped = false
			w.finish(r)
			w.pace(r.began, wrote)
			continue
		}
		piped = true
		for i, wr := range r.writes {
			if n := len(wr.then) - 1; n >= 0 && wr.then[n].GetType() == raftpb.MsgStorageAppendResp {
				wr.g.do(func() { wr.g.release(wr.then[n:]) })
				r.writes[i].then = wr.then[:n]
			}
		}
		resting := wrote < fullRound && w.rounds()
		w.gate.want.Store(resting && knob.Gate.Load() == 1)
		if !w.gate.want.Load() || r.pending == nil || len(w.syncing) > 0 {
			w.gate.release(false)
		}
		w.syncing <- r
		if resting && r.pending != nil {
			w.paced.Inc()
			time.Sleep(roundLength() - time.Since(r.began))
			if len(w.wake) == 0 || w.unsynced.Load() != r.began.UnixNano() {
				w.gate.want.Store(false)
				w.gate.release(false)
			}
		}
	}
}

func (w *writer) finish(r round) {
	defer r.batch.Close()
	if r.pending != nil && r.pending.Wait() != nil || w.disk.Err() != nil {
		for _, wr := range r.writes {
			if wr.flushed != nil {
				close(wr.flushed)
			}
		}
		return
	}
	for _, wr := range r.writes {
		if wr.flushed != nil {
			close(wr.flushed)
			continue
		}
		wr.g.do(func() {
			wr.g.writing--
			wr.g.release(wr.then)
		})
	}
	w.unsynced.Store(r.began.UnixNano())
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
