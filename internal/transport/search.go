package transport

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Mostly a peer that cannot be dialled is just dead, and the whole cluster notices at once. So a search for a
// path waits for proof that the peer has run since the dial failed, which a dead one never gives.
//
// When two zones lose their link, one node in hundreds may reach both. So go-betweens are not tried one by one,
// at the cost of a dial's time-out each. They are asked, by a packet, in rounds that double in width, and only
// those that find both ends within reach, and volunteer, are tried.

const (
	// proofWithin is longer than news takes to cross a large cluster.
	proofWithin = 5 * time.Second

	roundEvery = 400 * time.Millisecond
	firstRound = 3
	// questionsPerSecond bounds all of a node's searches together, but for those to proven go-betweens.
	questionsPerSecond = 100
	// triedAtOnce is how many volunteers a search tries at a time.
	triedAtOnce = 8
	// mostFavours bounds the dials that are under way for others' searches and reversals.
	mostFavours = 64
	spareEvery  = 10 * time.Second
	// surveyLife is for how long a survey answers for the next.
	surveyLife = time.Second
)

// A signal's packet is one of these, and then a node.
const (
	dialMe byte = iota + 1
	canYouReach
	iCanReach
)

func (t *Transport) signal(to ident.Node, what byte, about ident.Node) {
	t.cfg.Gossip.Signal(to, binary.BigEndian.AppendUint64([]byte{what}, uint64(about)))
}

// Signalled takes in what a peer has given to [Gossip.Signal]. It never blocks.
func (t *Transport) Signalled(from ident.Node, packet []byte) {
	if len(packet) != 1+8 || t.cfg.Gossip == nil {
		return
	}
	switch about := ident.Node(binary.BigEndian.Uint64(packet[1:])); {
	case packet[0] == dialMe:
		t.dialBack(t.peer(from))
	case t.dead(about):
	case packet[0] == canYouReach:
		t.favour(func() {
			if len(t.tunnels) == cap(t.tunnels) {
				t.warnOfTunnels()
			} else if t.survey(t.peer(about)) && t.survey(t.peer(from)) {
				t.signal(from, iCanReach, about)
			}
		})
	case packet[0] == iCanReach:
		t.peer(about).offer(from)
	}
}

// offer passes a volunteer to the search for this peer, unless that has enough.
func (p *peer) offer(via ident.Node) {
	select {
	case p.volunteers <- via:
	default:
	}
}

// favour runs f in the background, unless too many do. Whoever has asked for it will ask again.
func (t *Transport) favour(f func()) {
	select {
	case t.favours <- struct{}{}:
		t.spawn(func() {
			f()
			<-t.favours
		})
	default:
	}
}

// searchFor is for a peer to which a connection has just failed. A search that finds nothing
// ends, and the next begins only if somebody still wants a connection.
func (t *Transport) searchFor(p *peer) {
	if t.cfg.Gossip == nil || t.dead(p.id) || p.searching.Swap(true) {
		return
	}
	failed, directs := time.Now(), p.directs.Load()
	t.spawn(func() {
		defer p.searching.Store(false)
		lost := p.lostTunnel.Swap(nil)
		if lost != nil && !t.sole(lost) {
			if by := (&path{via: ident.Node(lost.spare.Load())}); t.works(t.ctx, p, by) {
				t.take(p, by)
				return
			}
		}
		for !t.cfg.Gossip.HeardSince(p.id, failed) {
			if time.Since(failed) > proofWithin || !wake.After(t.ctx, tick) {
				return
			}
		}
		if p.directs.Load() != directs || lost == nil && t.survey(p) {
			return
		}
		// While a tunnel lasts the nearer paths are tried all the time, so they need not be tried first now.
		// But one may have been mended since, and then ends the search.
		if lost != nil {
			t.spawn(func() { t.survey(p) })
		}
		if via := t.findGoBetween(p, nil); via != 0 {
			t.take(p, &path{via: via})
		}
	})
}

// tend replaces a tunnel that drops large packets. And it looks for a second go-between for as long as the tunnel
// lacks one. That is for a node that has just started, which must not let a rolling update come to its only one.
func (t *Transport) tend(p *peer, by *path) {
	for more := true; more && p.path.Load() == by; more = wake.After(t.ctx, t.cfg.Env.Jitter(spareEvery)) {
		switch {
		case !t.cfg.Gossip.MayRelay(by.via): // it is being replaced
		case !t.echoes(t.ctx, p, by):
			t.replaceGoBetween(p, by)
		case t.sole(by):
			by.spare.Store(uint64(t.findGoBetween(p, by)))
		}
	}
}

// survey reports whether a peer is within one hop, and takes the path if that is a reversal.
// However many ask, the peer is tried by one at a time, and with pauses.
func (t *Transport) survey(p *peer) bool {
	select {
	case p.surveying <- struct{}{}:
		defer func() { <-p.surveying }()
	case <-t.ctx.Done():
		return false
	}
	if time.Since(p.surveyed) < surveyLife {
		return p.near
	}
	if by := p.hop(); by != nil && t.works(t.ctx, p, by) || t.works(t.ctx, p, nil) {
		p.near = true
	} else if p.near = by == nil && t.works(t.ctx, p, new(path)); p.near {
		t.take(p, new(path))
	}
	p.surveyed = time.Now()
	return p.near
}

// findGoBetween returns the first volunteer through which a tunnel works, or zero. It
// passes over that of the peer's present path, and gives up if that path changes or the direct one works.
// Any tunnel is better than none, but one that is to stand in for another must pass large packets too.
func (t *Transport) findGoBetween(p *peer, present *path) ident.Node {
	unfit := func(n ident.Node) bool {
		return n == p.id || n == t.cfg.Self || present != nil && n == present.via || !t.cfg.Gossip.MayRelay(n)
	}
	try := t.works
	if present != nil {
		try = t.echoes
	}
	directs := p.directs.Load()
	wanted := func() bool { return p.path.Load() == present && p.directs.Load() == directs && !t.dead(p.id) }
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	found := make(chan ident.Node, triedAtOnce)
	for range triedAtOnce {
		t.spawn(func() { found <- t.tryVolunteers(ctx, p, unfit, try) })
	}

	unasked := slices.DeleteFunc(t.cfg.Gossip.Alive(), unfit)
	t.cfg.Env.Rand.Shuffle(len(unasked), func(i, j int) { unasked[i], unasked[j] = unasked[j], unasked[i] })
	// After the last question, a volunteer has to survey both ends, and to be surveyed, and then the tunnel is tried.
	// With keys that takes 17 round trips, and two more for an echo.
	lastAsked, patience := time.Now(), 4*dialTimeout+19*t.roundTrip()
	for width := firstRound; time.Since(lastAsked) < patience && wanted(); width = min(2*width, questionsPerSecond) {
		if len(unasked) > 0 {
			lastAsked = time.Now()
		}
		for range min(width, len(unasked)) {
			if t.questions.Allow() {
				t.signal(unasked[0], canYouReach, p.id)
				unasked = unasked[1:]
			}
		}
		// One that serves for another peer will likely do, and whoever finds it finds it for all searches.
		for _, via := range slices.DeleteFunc(t.provenGoBetweens(), unfit) {
			t.signal(via, canYouReach, p.id)
		}
		select {
		case via := <-found:
			return via
		case <-time.After(roundEvery):
		case <-ctx.Done():
			return 0
		}
	}
	return 0
}

// tryVolunteers returns zero only when ctx has ended.
func (t *Transport) tryVolunteers(ctx context.Context, p *peer, unfit func(ident.Node) bool, try func(context.Context, *peer, *path) bool) ident.Node {
	for {
		select {
		case via := <-p.volunteers:
			if ctx.Err() != nil { // it may have answered the next search, which asks it only once
				p.offer(via)
				return 0
			}
			if !unfit(via) && t.survey(t.peer(via)) && try(ctx, p, &path{via: via}) {
				return via
			}
		case <-ctx.Done():
			return 0
		}
	}
}

// provenGoBetweens lists a few of those that are in use.
func (t *Transport) provenGoBetweens() (nodes []ident.Node) {
	for _, i := range t.Indirect() {
		if i.Via != 0 && len(nodes) < firstRound && !slices.Contains(nodes, i.Via) {
			nodes = append(nodes, i.Via)
		}
	}
	return nodes
}
