package router

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// When two zones lose their link, few nodes may reach both, and each wrong guess costs a dial's time-out. So
// go-betweens are tried in rounds, the likeliest first and none twice. But mostly the node is just dead, and
// the whole cluster looks for it at once. So the first round tries only one, and later ones share a limit.
const (
	roundEvery = time.Second // at most, for one node
	roundWidth = 8
	// maxExtraPings are under way at a time, over all nodes, beyond the first of each round.
	maxExtraPings = 16
	// missMemory is the pause between two rounds after which earlier misses say nothing.
	missMemory = 10 * time.Second

	// slowAfter is how long a ping may take before its link counts as slow.
	slowAfter = time.Second
	// keepFor is how long a slow link is left alone.
	keepFor = time.Minute
)

// scout looks for a detour to one node. Whoever holds busy owns the rest.
type scout struct {
	busy sync.Mutex

	to        ident.Node
	missed    []ident.Node // the go-betweens that have been tried
	lastRound time.Time
}

// scoutFor runs look in the background, unless the node's scout is at work or has just been.
func (r *Router) scoutFor(to ident.Node, look func(*scout)) {
	known, _ := r.scouts.LoadOrStore(to, &scout{to: to})
	s := known.(*scout)
	if !r.Willing(to) || !s.busy.TryLock() {
		return
	}
	r.spawn(func() { // if it is too late for that, no scout is wanted again
		defer s.busy.Unlock()
		began := time.Now()
		look(s)
		wake.After(r.ctx, roundEvery-time.Since(began))
	})
}

// scoutTimeout allows for two dials.
func (r *Router) scoutTimeout() time.Duration { return 2500*time.Millisecond + 4*r.Transport.Slack() }

// roundCut is for a node that cannot be called.
func (r *Router) roundCut(s *scout) {
	if via := r.findGoBetween(s, r.scoutTimeout()); via != 0 {
		r.detours.Store(s.to, &detour{to: s.to, via: via})
	}
}

// roundSlowLink is for a node whose answer came late, or not in time. A ping waits behind the calls on its
// connection, but for no work. So if one is slow both before and after a quick one by a third node, that is the link.
func (r *Router) roundSlowLink(s *scout) {
	limit := slowAfter + 2*r.Transport.Slack()
	if r.answersWithin(s.to, limit) {
		return
	}
	if via := r.findGoBetween(s, limit/2); via != 0 && !r.answersWithin(s.to, limit) {
		r.detours.Store(s.to, &detour{to: s.to, via: via, keepUntil: time.Now().Add(keepFor)})
	}
}

func (r *Router) answersWithin(to ident.Node, limit time.Duration) bool {
	answered := make(chan bool, 1)
	r.Transport.Go(to, transport.KindActor, ping, time.Now().Add(limit), func(_ []byte, err error) { answered <- err == nil })
	select {
	case ok := <-answered:
		return ok
	case <-r.ctx.Done():
		return false
	}
}

// findGoBetween makes one round, and returns the first node through which a ping came back, or zero.
func (r *Router) findGoBetween(s *scout, limit time.Duration) ident.Node {
	round := r.nextRound(s)
	results := make(chan ident.Node, len(round))
	for i, via := range round {
		r.askVia(via, s.to, ping, time.Now().Add(limit), func(a *pb.Answer) {
			if i > 0 {
				r.extraPings.Add(-1)
			}
			if a.Hosted == nil {
				via = 0
			}
			results <- via
		})
	}
	for range round {
		select {
		case via := <-results:
			if via != 0 {
				s.missed = nil
				return via
			}
		case <-r.ctx.Done():
			return 0
		}
	}
	s.missed, s.lastRound = append(s.missed, round...), time.Now()
	return 0
}

// nextRound chooses whom to try, and counts all but the first in [Router.extraPings].
func (r *Router) nextRound(s *scout) (round []ident.Node) {
	all := r.goBetweens(s.to)
	untried := slices.DeleteFunc(slices.Clone(all), func(n ident.Node) bool { return slices.Contains(s.missed, n) })
	if len(untried) == 0 || time.Since(s.lastRound) > missMemory {
		s.missed, untried = nil, all
	}
	width := roundWidth
	if len(s.missed) == 0 {
		width = 1
	}
	for i, n := range untried[:min(width, len(untried))] {
		if i > 0 && r.extraPings.Add(1) > maxExtraPings {
			r.extraPings.Add(-1)
			break
		}
		round = append(round, n)
	}
	return round
}

// goBetweens lists the nodes that may reach one that this node cannot: first those
// that other detours go through, then those in a third zone, and otherwise at random.
func (r *Router) goBetweens(to ident.Node) (nodes []ident.Node) {
	t := r.Table()
	proven := map[ident.Node]bool{}
	for _, d := range r.detours.Range {
		proven[d.(*detour).via] = true
	}
	var ends []string
	var others []placement.Member
	for _, m := range t.Members {
		if m.ID == to || m.ID == r.Self {
			ends = append(ends, m.Zone)
		} else if r.Willing(m.ID) {
			others = append(others, m)
		}
	}
	rank := func(m placement.Member) int {
		switch {
		case proven[m.ID]:
			return 0
		case !slices.Contains(ends, m.Zone):
			return 1
		}
		return 2
	}
	r.Env.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	slices.SortStableFunc(others, func(a, b placement.Member) int { return cmp.Compare(rank(a), rank(b)) })
	for _, m := range others {
		nodes = append(nodes, m.ID)
	}
	return nodes
}
