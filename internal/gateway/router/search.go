package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// openAfter is how long a shard may have no host before its circuit breaker opens. That is
	// longer than a failover. Its calls then fail at once, and so crowd out no other shard's.
	openAfter = 5 * time.Second
)

// finder holds the calls whose shards have no known host, and finds them one. Their memory is
// counted by the gateway or the relay that made them.
type finder struct {
	router *Router
	probes prometheus.Counter
	begun  chan struct{} // told of each new search

	mu       sync.Mutex
	searches []*search
	peers    map[ident.Node]*peer
}

// search is one spell of a shard's having no known host. It has no goroutine and sends
// nothing: it only listens to the shard's replicas. So a cut may leave thousands.
type search struct {
	route  *route
	slices ident.Range // the shard's, when it began
	slice  ident.Slice // of the latest call. This node may not yet have heard of a split.
	peers  []*peer
	queue  []*call

	since    time.Time // the breaker opens openAfter from here
	stranded bool      // it is open, and gossip shows too few replicas for a host

	over context.Context
	end  context.CancelFunc
}

func newFinder(r *Router) *finder {
	f := &finder{router: r, begun: make(chan struct{}, 1), peers: map[ident.Node]*peer{}}
	with := promauto.With(r.Env.Metrics)
	f.probes = with.NewCounter(prometheus.CounterOpts{Name: "keelhaul_router_probes_total", Help: "Times that this node has asked another what it hosts."})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_router_searches", Help: "Shards that this node has had work for, and knows no host of."}, func() float64 {
		f.mu.Lock()
		defer f.mu.Unlock()
		return float64(len(f.searches))
	})
	return f
}

// later is what must be done once the lock is free: to route a call or to end it can take the lock again.
type later []func()

func (l *later) add(f func()) { *l = append(*l, f) }

func (f *finder) locked(change func(*later)) {
	var then later
	f.mu.Lock()
	change(&then)
	f.mu.Unlock()
	for _, do := range then {
		do()
	}
}

// wait queues a call that found no host, or that the node notAt turned away.
func (f *finder) wait(rt *route, c *call, notAt ident.Node) {
	f.locked(func(then *later) {
		if p := f.peers[notAt]; p != nil {
			p.doubt(c)
		}
		if rt.to.CompareAndSwap(uint64(notAt), 0); rt.host() != 0 && notAt != f.router.Self { // another call's search has found it
			then.add(func() { f.router.route(c) })
			return
		} else if f.router.ctx.Err() != nil {
			then.add(func() { c.fail(admission.ErrStopping) })
			return
		}
		if rt.search == nil {
			f.begin(rt)
		}
		s := rt.search
		s.slice = c.slice
		for _, p := range s.peers {
			if f.believes(p, c.slice) {
				f.finish(s, p.id, then)
				// Not by the route, which the queue's calls may clear again: after a split that this
				// node has not heard of, they can be for another host. If this try fails, p is doubted.
				then.add(func() { f.router.try(c, rt, p.id) })
				return
			}
		}
		f.enqueue(s, c, then)
	})
}

// forget is wait for a call that has no time left. It begins the search, for the next.
//
// It does not doubt what the peer has said. One that was merely slow has no news, and would hold
// its probe while the shard's calls waited. The word of one that is dead ends when that probe fails.
func (f *finder) forget(rt *route, c *call, notAt ident.Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if rt.to.CompareAndSwap(uint64(notAt), 0) && rt.search == nil && f.router.ctx.Err() == nil {
		f.begin(rt)
		rt.search.slice = c.slice
	}
}

func (f *finder) begin(rt *route) {
	s := &search{route: rt, slices: rt.row(f.router.Table()).Range, since: time.Now()}
	s.over, s.end = context.WithCancel(context.Background())
	rt.search, f.searches = s, append(f.searches, s)
	f.listen(s)
	wake.Up(f.begun)
}

func (f *finder) enqueue(s *search, c *call, then *later) {
	if f.open(s, then) {
		f.refuse(s, c, then)
		return
	}
	s.queue = append(s.queue, c)
	c.expiry = time.AfterFunc(time.Until(c.deadline), func() {
		f.locked(func(then *later) {
			if i := slices.Index(s.queue, c); i >= 0 {
				copy(s.queue[1:], s.queue[:i]) // it is mostly the first, and so nothing moves
				s.queue[0], s.queue = nil, s.queue[1:]
				f.refuse(s, c, then)
			}
		})
	})
}

// refuse fails a call for want of a host, and tells it how to know when there is one.
func (f *finder) refuse(s *search, c *call, then *later) {
	c.futile = s.over
	then.add(func() { c.fail(f.router.errNoHost(s.route)) })
}

func (f *finder) takeQueue(s *search) (calls []*call) {
	calls, s.queue = s.queue, nil
	for _, c := range calls {
		c.expiry.Stop()
	}
	return calls
}

// open reports whether a search's circuit breaker is. It closes when a host is found. And
// when a stranded shard's replicas are back, calls may wait again for the host that they will elect.
func (f *finder) open(s *search, then *later) bool {
	if time.Since(s.since) <= openAfter {
		return false
	}
	switch quorate := s.route.row(f.router.Table()).Quorate(f.router.Willing); {
	case !quorate:
		s.stranded = true
		for _, c := range f.takeQueue(s) {
			f.refuse(s, c, then)
		}
	case s.stranded:
		s.stranded, s.since = false, time.Now()
		return false
	}
	return true
}

// finish ends a search, and routes its calls afresh. host is zero if none was found.
func (f *finder) finish(s *search, host ident.Node, then *later) {
	s.route.unwilling.Store(host == 0 || f.router.givenUp(host))
	s.route.to.Store(uint64(host))
	s.route.search = nil
	isIt := func(other *search) bool { return other == s }
	f.searches = slices.DeleteFunc(f.searches, isIt)
	for _, p := range s.peers {
		p.searches = slices.DeleteFunc(p.searches, isIt)
	}
	f.abandonSilent(s, host, then) // whose calls are the older
	calls := f.takeQueue(s)
	then.add(func() {
		for _, c := range calls {
			f.router.route(c)
		}
		s.end()
	})
}

// run has the searches follow the table and gossip. It ticks only while there are any.
func (f *finder) run() {
	for ctx := f.router.ctx; ctx.Err() == nil; {
		select {
		case <-f.begun:
		case <-ctx.Done():
		}
		for more := true; more; {
			wake.After(ctx, lastPause)
			f.locked(func(then *later) {
				f.review(ctx.Err() != nil || f.router.Ready() != nil, then)
				more = len(f.searches) > 0
			})
		}
	}
}

// review ends the searches whose shards have split or gone, or all if this node can serve nothing.
func (f *finder) review(stop bool, then *later) {
	for _, s := range slices.Clone(f.searches) {
		if row := s.route.row(f.router.Table()); stop || row.ID != s.route.shard || row.Range != s.slices {
			f.finish(s, 0, then)
			continue
		}
		// A peer whose silence has passed has no news, and holds its probe.
		if i := slices.IndexFunc(s.peers, func(p *peer) bool { return p.suspected && f.believes(p, s.slice) }); i >= 0 {
			f.finish(s, s.peers[i].id, then)
			continue
		}
		f.open(s, then)
		f.listen(s)
	}
}
