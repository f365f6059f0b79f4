package router

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/placement"
	"github.com/keelhaul/keelhaul/internal/wake"
)

// A cut can strand thousands of shards, and every node has mail for most of them.
// So a search ends once gossip explains its failure, and the route is stranded. That
// has no goroutine and no timer. Requests are refused at once, mail sleeps at its
// relay, and one watch for the whole node looks out for the shards' return.
const (
	watchEvery = 250 * time.Millisecond
	// wakeAtOnce spreads the mail that a heal sets free: for 2,000 shards, over 4 s.
	wakeAtOnce = 128
	// Gossip may be wrong, so each look also probes the route that was probed longest
	// ago, if that was at least probeAfter.
	probeAfter = 8 * time.Second
)

// stranding is one spell of a route's being stranded.
type stranding struct {
	over   context.Context
	end    context.CancelFunc
	slices ident.Range // the shard's, when it began
	probed time.Time   // only the watch uses it
}

func (rt *route) quorate() bool { return rt.Table().Shard(rt.shard).Quorate(rt.Willing) }

// strand ends the search, and turns away the calls that were waiting for it.
func (rt *route) strand() {
	s := &stranding{slices: rt.Table().Shard(rt.shard).Range, probed: rt.since}
	s.over, s.end = context.WithCancel(context.Background())
	rt.stranding.Store(s)
	calls, _ := rt.remove(func(*call) bool { return true }, true)
	for _, c := range calls {
		c.futile = s.over
		c.fail(rt.errNoHost())
	}
	wake.Up(rt.strandings)
}

// revive ends a stranding. The host is a guess: the first call tests it, and costs
// less than a search would.
func (rt *route) revive(s *stranding, host ident.Node) {
	if rt.stranding.CompareAndSwap(s, nil) {
		rt.to.Store(uint64(host))
		s.end()
	}
}

// reviveIfBack reports whether the reason for a stranding is gone.
func (rt *route) reviveIfBack(s *stranding) bool {
	shard := rt.Table().Shard(rt.shard)
	back := shard.Quorate(rt.Willing) || shard.Range != s.slices
	if back {
		rt.revive(s, placement.Host(shard, rt.Willing))
	}
	return back
}

// watchStranded runs for the router's life, and ticks only while a route is stranded.
func (r *Router) watchStranded() {
	var tick <-chan time.Time
	for {
		select {
		case <-r.strandings:
		case <-tick:
			if tick = nil; !r.lookAtStranded() {
				continue
			}
		case <-r.ctx.Done():
			return
		}
		if tick == nil {
			tick = time.After(watchEvery)
		}
	}
}

// lookAtStranded revives the routes whose shards are back, probes one of the others,
// and reports whether any was stranded. Every node takes the shards in the
// same order, so a shard's mail arrives together from all, and shares entries and syncs.
func (r *Router) lookAtStranded() (found bool) {
	var (
		woken  int
		due    *route
		oldest = &stranding{probed: time.Now().Add(-probeAfter)}
	)
	for shards, i := r.Table().Shards, 0; i < len(shards) && woken < wakeAtOnce; i++ {
		known, ok := r.routes.Load(shards[i].ID)
		if !ok {
			continue
		}
		rt := known.(*route)
		s := rt.stranding.Load()
		if s == nil {
			continue
		}
		found = true
		switch {
		case rt.reviveIfBack(s):
			woken++
		case s.probed.Before(oldest.probed):
			due, oldest = rt, s
		}
	}
	if due != nil {
		oldest.probed = time.Now()
		due.probe(func(host ident.Node) { due.revive(oldest, host) })
	}
	return found
}
