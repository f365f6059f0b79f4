package router

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/placement"
	pb "github.com/keelhaul/keelhaul/internal/router/routerpb"
)

const (
	// The pauses between rounds of a search. A hand-over takes milliseconds.
	firstPause = 2 * time.Millisecond
	lastPause  = 50 * time.Millisecond

	// giveUp is how long a shard may have no host before its requests stop
	// waiting for one. That is longer than a failover. After it they fail at
	// once, so that they do not crowd out the requests for other shards.
	giveUp       = 5 * time.Second
	givenUpPause = 250 * time.Millisecond
	// pausePerSearch bounds a node's probes in all, however many shards it has lost
	// at once. A search's first few rounds are exempt, since most end there.
	pausePerSearch = 4 * time.Millisecond
	exemptRounds   = 4
	longestPause   = time.Second
	// forgetAfter ends a search that nobody has asked about.
	forgetAfter = 30 * time.Second

	probeTimeout    = time.Second
	maxWaitingBytes = 64 << 20 // over all shards
	callOverhead    = 1 << 10
)

// route is the way to one shard.
type route struct {
	*Router
	shard     ident.Shard
	to        atomic.Uint64             // the host; zero during a search
	stranding atomic.Pointer[stranding] // nil unless it is stranded

	mu        sync.Mutex
	searching bool
	since     time.Time   // when the search began
	wanted    time.Time   // when a call last came to it
	about     *pb.Request // a probe for that call's actor
	queue     []*call
	probed    map[ident.Node]bool // nodes that owe a probe's answer
}

func (r *Router) routeOf(slice ident.Slice) *route {
	shard := r.Table().Locate(slice)
	if rt, ok := r.routes.Load(shard.ID); ok {
		return rt.(*route)
	}
	fresh := &route{Router: r, shard: shard.ID}
	fresh.to.Store(uint64(placement.Host(shard, r.Willing)))
	rt, _ := r.routes.LoadOrStore(shard.ID, fresh)
	return rt.(*route)
}

func (rt *route) host() ident.Node { return ident.Node(rt.to.Load()) }

// wait queues a call that found no host, or that a node turned away.
func (rt *route) wait(c *call, notAt ident.Node) {
	rt.to.CompareAndSwap(uint64(notAt), 0)
	if s := rt.stranding.Load(); s != nil {
		if host, back := rt.back(s); back {
			rt.revive(s, host)
			rt.route(c)
			return
		}
	}
	if err := rt.enqueue(c); err != nil {
		c.fail(err)
	}
}

func (rt *route) enqueue(c *call) *api.Error {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if s := rt.stranding.Load(); s != nil { // under the lock, so that no search begins beside it
		c.futile = s.over
		return rt.errNoHost()
	}
	now := time.Now()
	rt.wanted, rt.about = now, &pb.Request{Type: c.request.Type, Key: c.request.Key, Slice: c.request.Slice, Work: &pb.Request_Probe{Probe: &pb.Probe{}}}
	if !rt.searching {
		rt.since, rt.probed = now, map[ident.Node]bool{}
		if rt.searching = rt.spawn(rt.search); !rt.searching {
			return admission.ErrStopping
		}
	}
	switch {
	case now.Sub(rt.since) > giveUp:
		return rt.errNoHost()
	case rt.waiting.Load() > maxWaitingBytes:
		return api.Errorf(api.CodeOverloaded, "too many requests are waiting for a host; retry shortly")
	}
	c.held = callOverhead + int64(c.request.SizeVT())
	rt.waiting.Add(c.held)
	rt.queue = append(rt.queue, c)
	return nil
}

// errNoHost says as much as this node knows of why.
func (rt *route) errNoHost() *api.Error {
	table := rt.Table()
	replicas := table.Shard(rt.shard).Replicas
	willing := 0
	for _, n := range replicas {
		if table.Seated(n) && rt.Willing(n) {
			willing++
		}
	}
	if willing <= len(replicas)/2 {
		return api.Errorf(api.CodeUnavailable,
			"shard %d has only %d of its %d replicas, and refuses until most are back; if their disks are lost for good, an operator must run `keelhaul recover`",
			rt.shard, willing, len(replicas))
	}
	return api.Errorf(api.CodeUnavailable,
		"shard %d has no host: %d of its %d replicas are in reach and ready; retry", rt.shard, willing, len(replicas))
}

// search asks the shard's replicas who hosts it, until one does.
func (rt *route) search() {
	rt.searches.Add(1)
	defer rt.searches.Add(-1)
	found := make(chan ident.Node, 1)
	for round, pause := 0, firstPause; ; round, pause = round+1, min(2*pause, lastPause) {
		if time.Since(rt.since) > giveUp {
			pause = givenUpPause
		}
		if round >= exemptRounds {
			pause = max(pause, min(time.Duration(rt.searches.Load())*pausePerSearch, longestPause))
		}
		// The pause comes first, so that calls cannot spin between a search and
		// a host whose shard has split.
		select {
		case to := <-found:
			rt.to.Store(uint64(to))
			calls, _ := rt.remove(func(*call) bool { return true }, true)
			for _, c := range calls {
				rt.route(c)
			}
			return
		case <-time.After(pause):
		case <-rt.ctx.Done():
		}

		now := time.Now()
		if rt.expire(now) {
			return
		}
		switch {
		case round == 0 || rt.quorate():
			rt.probe(func(host ident.Node) {
				select {
				case found <- host:
				default:
				}
			})
		case now.Sub(rt.since) > giveUp:
			rt.strand()
			return
		}
	}
}

// expire fails the calls whose time is up, or all if this node can serve none. It
// reports whether the search has ended.
func (rt *route) expire(now time.Time) (ended bool) {
	failure := rt.Ready()
	if rt.ctx.Err() != nil {
		failure = admission.ErrStopping
	}
	calls, ended := rt.remove(func(c *call) bool { return failure != nil || now.After(c.deadline) }, failure != nil)
	if failure == nil && len(calls) > 0 {
		failure = rt.errNoHost()
	}
	for _, c := range calls {
		c.fail(failure)
	}
	return ended
}

// remove takes calls out of the queue, and ends the search if told to or if it
// has been forgotten.
func (rt *route) remove(match func(*call) bool, end bool) (calls []*call, ended bool) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	rt.queue = slices.DeleteFunc(rt.queue, func(c *call) bool {
		if !match(c) {
			return false
		}
		rt.waiting.Add(-c.held)
		calls = append(calls, c)
		return true
	})
	if end || len(rt.queue) == 0 && time.Since(rt.wanted) > forgetAfter {
		rt.searching, rt.queue = false, nil
	}
	return calls, !rt.searching
}

// probe asks each replica that has answered its last question, and calls found
// with any that hosts the shard.
func (rt *route) probe(found func(ident.Node)) {
	shard := rt.Table().Shard(rt.shard)
	for _, n := range slices.Concat(shard.Replicas, shard.Target) {
		rt.mu.Lock()
		about, probed, owes := rt.about, rt.probed, rt.probed[n]
		probed[n] = true
		rt.mu.Unlock()
		if owes {
			continue
		}
		rt.ask(n, about, time.Now().Add(probeTimeout), func(a *pb.Answer) {
			rt.mu.Lock()
			probed[n] = false
			rt.mu.Unlock()
			if a.Outcome == pb.Outcome_DONE && a.Code == "" {
				found(n)
			}
		})
	}
}
