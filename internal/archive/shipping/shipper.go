package shipping

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// A node begins no new segment after shipFor, so that a backlog is recorded as it goes. It gives up at shipTimeout,
// or on a slow link at up to longestShip, in which the largest entry crosses half a megabit a second.
const shipFor, shipTimeout, longestShip = 3 * time.Second, 15 * time.Second, 10 * time.Minute

// mostHalvings leaves a segment smaller than a piece of a log.
const mostHalvings = 4

// shipTime is the time that a shipment gets, if it asks for so many milliseconds.
func shipTime(ms int64) time.Duration {
	return min(max(time.Duration(ms)*time.Millisecond, shipTimeout), longestShip)
}

// shipper does what the recorder asks of the shards that a node leads.
type shipper struct {
	Config
	bases *bases
	call  func(context.Context, ident.Node, request) (answer, error)

	busy     chan struct{} // held by the shipment under way, which alone uses the next two
	halvings int           // of a segment's size
	ranOut   bool          // the last write did

	mu    sync.Mutex
	leads map[ident.Shard]*replication.Lead
}

// lead offers a shard until its lead is over.
func (s *shipper) lead(l *replication.Lead) {
	shard := l.Descriptor().Shard
	s.mu.Lock()
	if !l.Over() { // or the next may have come first
		s.leads[shard] = l
	}
	s.mu.Unlock()
	<-l.Done()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leads[shard] == l {
		delete(s.leads, shard)
	}
}

func (s *shipper) leading() map[ident.Shard]*replication.Lead {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.leads)
}

// mark has each shard enter an epoch, and lists those that are done in time.
func (s *shipper) mark(ctx context.Context, epoch uint64) (standings []standing) {
	leads := s.leading()
	found := make(chan *standing, len(leads))
	for _, shard := range slices.Sorted(maps.Keys(leads)) {
		go func() { found <- s.markOne(ctx, leads[shard], epoch) }()
	}
	for range leads {
		if st := <-found; st != nil {
			standings = append(standings, *st)
		}
	}
	return standings
}

func (s *shipper) markOne(ctx context.Context, l *replication.Lead, epoch uint64) *standing {
	d := l.Descriptor()
	st := &standing{Shard: d.Shard, Range: d.Range, Recoveries: d.Epoch}
	marked, err := s.Mark(ctx, api.Mark{Slice: d.Range.Start, Epoch: epoch})
	st.Hosted, st.Epoch = err == nil, marked.Epoch
	if !st.Hosted { // its log is shipped all the same, or that would have to be kept
		err = l.Barrier(ctx)
	}
	if err == nil {
		st.Start, st.Applied, err = l.Extent() // if the lead is still on, the mark was under it
	}
	if err != nil {
		return nil
	}
	return st
}

// job is an order that is being met.
type job struct {
	order
	mark string
	lead *replication.Lead
	// read is how far its entries are in the open segment, and stored how far in those that the store has.
	read, stored result
}

// ship meets some orders as far as it can. The shards take turns, so that none is left out while there is a backlog.
func (s *shipper) ship(ctx context.Context, a *archive.Archive, ask request) (done answer) {
	ctx, cancel := context.WithTimeout(ctx, shipTime(ask.ShipMs))
	defer cancel()
	select {
	case s.busy <- struct{}{}:
		defer func() { <-s.busy }()
	case <-ctx.Done():
		return answer{Trouble: "its last upload has not ended"}
	}
	var jobs []*job
	leads := s.leading()
	for _, o := range ask.Orders {
		if l := leads[o.Shard]; l != nil {
			begun := result{Shard: o.Shard, Shipped: o.After}
			jobs = append(jobs, &job{o, ask.Mark, l, begun, begun})
		}
	}
	var err error
	for began, open := time.Now(), slices.Clone(jobs); len(open) > 0 && err == nil && time.Since(began) < shipFor; {
		var w archive.SegmentWriter
		var unread error
		if open, unread = s.fill(ctx, a, &w, open); unread != nil {
			done.Trouble = unread.Error()
		}
		if !w.Empty() {
			if err = s.store(ctx, a, &w, ask.Record, &done); err != nil {
				done.Trouble = err.Error()
				break
			}
		}
		for _, j := range jobs {
			j.stored = j.read
		}
	}
	for _, j := range jobs {
		if j.stored.Shipped == j.Through && !j.stored.Broken { // so this leader has the generation's log
			var failure string
			j.stored.Base, failure = s.bases.tend(a, j.lead, j.order, ask.Record)
			done.Trouble = cmp.Or(done.Trouble, failure)
		}
		done.Results = append(done.Results, j.stored)
	}
	return done
}

// store adds a segment to an answer, and fits the next to the link. After a write that runs out they are smaller.
// An entry cannot be divided, so the time grows too, but only if the store is slow rather than away:
// a request that is lost in an outage must not be waited for long after the store is back.
func (s *shipper) store(ctx context.Context, a *archive.Archive, w *archive.SegmentWriter, record uint64,
	done *answer) error {
	began, answers := time.Now(), s.ranOut
	if s.ranOut {
		if err := a.TakesWrites(ctx); err != nil {
			return err
		}
	}
	segment, err := a.PutSegment(ctx, w, record)
	took := time.Since(began)
	s.ranOut = err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
	if s.ranOut {
		s.halvings = min(s.halvings+2, mostHalvings)
	} else if err == nil && took < shipTimeout/3 {
		s.halvings = max(s.halvings-1, 0)
	}
	if (err == nil || s.ranOut && answers) && 2*took > shipTimeout {
		done.NeedsMs = 2 * took.Milliseconds()
	}
	if err == nil {
		done.Segments = append(done.Segments, segment)
	}
	return err
}

// fill adds to a segment until it is full, and returns the jobs that have more.
func (s *shipper) fill(ctx context.Context, a *archive.Archive, w *archive.SegmentWriter,
	open []*job) (_ []*job, failure error) {
	var run replication.Run
	for len(open) > 0 && !w.Full(s.halvings) {
		j := open[0]
		open = open[1:]
		s.Queue.Yield()
		after := j.read.Shipped
		var err error
		if run, j.read.Shipped, err = s.read(ctx, run[:0], j); err != nil {
			otherLog := errors.Is(err, replication.ErrOtherLog)
			j.read.Broken = otherLog || errors.Is(err, replication.ErrNotInLog)
			j.read.Forked = otherLog && j.lead.Descriptor().Epoch == j.Recoveries
			if !j.read.Broken && !j.lead.Over() {
				failure = err
			}
			continue
		}
		if len(run) > 0 {
			a.AddRun(w, archive.Chunk{Generation: j.Generation, After: after, Through: j.read.Shipped}, run)
			j.read.Forks = append(j.read.Forks, run.Forks(after)...)
		}
		if j.read.Shipped != j.Through {
			open = append(open, j)
		}
	}
	return open, failure
}
