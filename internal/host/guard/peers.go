package guard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/host/guard/guardpb"
)

// A node that has just died cannot say so. So a new host polls its shard's replicas while it commits its fence, and
// counts one more death for each that does not answer. That is enough:
//
//   - It runs code in the node only once a majority has answered, each having synced the deaths that it was told of.
//   - So any later host, which hears from a majority too, learns of all deaths of that node but the last.
//   - A former host that still runs the shard's code may be about to die of it. Until that is over it counts as silent.
//
// All else that a node finds is sent to its peers without waiting.

const (
	// majorityPatience is how long a new host waits for a majority's answers, which its fence needs too.
	// othersPatience is how long it then waits for others, if it needs them. After either it uses workers meanwhile.
	majorityPatience, othersPatience = time.Second, 100 * time.Millisecond
	// pollEvery is how often it asks again while it is in doubt.
	pollEvery = time.Second
	// reviewEvery is how often a node that knows of incidents looks for those that have lapsed, and tells again
	// the peers that have not heard. After news it begins with firstReview, so that peers have synced a node's
	// death by the time that they hand its shards back.
	reviewEvery, firstReview = 10 * time.Second, 100 * time.Millisecond
)

// peers exchanges incidents with the nodes that keep the same shards.
type peers struct {
	ledger *ledger
	self   ident.Node
	shards func() [][]ident.Node
	ask    func(peer ident.Node, question []byte, done func(answer []byte, err error))

	told  sync.Map // from an ident.Node to the count of this node's findings that it has, or is being told
	terms terms
}

// exchange tells a peer all that this node knows, and learns all that it does. done must not block.
// shard is zero unless it is a poll.
func (p *peers) exchange(peer ident.Node, shard ident.Shard, done func(answered bool)) {
	p.ask(peer, p.encoded(shard), func(answer []byte, err error) {
		if err != nil {
			done(false)
			return
		}
		stillRuns, readable := p.learn(peer, answer)
		done(readable && stillRuns == 0)
	})
}

func (p *peers) encoded(shard ident.Shard) []byte {
	incidents, _ := p.ledger.present()
	return codec.Encode(&pb.History{Incidents: incidents, Shard: uint32(shard)})
}

// learn returns the shard that the history names.
func (p *peers) learn(from ident.Node, encoded []byte) (_ ident.Shard, readable bool) {
	var h pb.History
	if h.UnmarshalVT(encoded) != nil {
		return 0, false
	}
	for _, d := range h.Deaths { // Cluster version 12 does not say whose they are.
		if !d.Proven && len(d.Calls) > 0 && d.Calls[0] != 0 {
			h.Incidents = append(h.Incidents, &pb.Incident{Id: d.Id, TimeMs: d.TimeMs, Node: uint64(from)})
		}
	}
	p.ledger.learn(h.Incidents)
	return ident.Shard(h.Shard), true
}

// Answer is the other end of [Config.Ask]. It does not block.
func (g *Guard) Answer(from ident.Node, question []byte, answer func([]byte)) {
	shard, _ := g.peers.learn(from, question)
	if !g.peers.terms.runs(shard) && g.ledger.hasSaved(from) {
		answer(g.peers.encoded(0))
		return
	}
	go func() {
		if !g.ledger.hasSaved(from) {
			g.ledger.save()
		}
		if !g.peers.terms.outlasts(shard, majorityPatience) {
			shard = 0
		}
		answer(g.peers.encoded(shard))
	}()
}

// Review is for a node that is about to open its shards, and may not have known their replicas before.
func (g *Guard) Review() { g.ledger.review() }

// Keep saves and spreads incidents, and lets them lapse, until ctx ends.
func (g *Guard) Keep(ctx context.Context) {
	for wait := firstReview; ; {
		g.peers.tell()
		g.ledger.save()
		var later <-chan time.Time
		if g.ledger.review() {
			later = time.After(wait)
		}
		select {
		case <-g.ledger.changed:
			wait = firstReview
		case <-later:
			wait = min(2*wait, reviewEvery)
		case <-ctx.Done():
			return
		}
	}
}

// tell goes to each peer that lacks one of this node's findings.
func (p *peers) tell() {
	incidents, findings := p.ledger.present()
	if findings == 0 || len(incidents) == 0 || p.ask == nil {
		return
	}
	for _, peer := range slices.Concat(p.shards()...) {
		if had, _ := p.told.Swap(peer, findings); peer != p.self && had != findings {
			p.exchange(peer, 0, func(answered bool) {
				if !answered {
					p.told.CompareAndDelete(peer, findings)
				}
			})
		}
	}
}

// Poll is for a shard's new host, for as long as ctx lasts.
func (g *Guard) Poll(ctx context.Context, shard ident.Shard, replicas []ident.Node) *Term {
	decided := make(chan struct{})
	term := &Term{Polled: decided, shard: shard, hosting: ctx}
	g.peers.terms.add(term)
	if g.cfg.Ask == nil || g.cfg.Launch == nil {
		close(decided)
		return term
	}
	p := &poll{
		peers: g.peers, shard: shard, replicas: replicas, began: time.Now(),
		heard: map[ident.Node]bool{g.cfg.Self: true}, asked: map[ident.Node]bool{},
		answers: make(chan pollAnswer, len(replicas)),
	}
	p.askSilent()
	go p.run(ctx, decided)
	return term
}

// poll is what a host has heard from one shard's replicas.
type poll struct {
	peers    *peers
	shard    ident.Shard
	replicas []ident.Node
	began    time.Time
	heard    map[ident.Node]bool
	asked    map[ident.Node]bool // and still waited for
	answers  chan pollAnswer
}

type pollAnswer struct {
	from     ident.Node
	answered bool
}

func (p *poll) askSilent() {
	for _, peer := range p.replicas {
		if !p.heard[peer] && !p.asked[peer] {
			p.asked[peer] = true
			p.peers.exchange(peer, p.shard, func(answered bool) { p.answers <- pollAnswer{peer, answered} })
		}
	}
}

func (p *poll) silent() (n int) {
	for _, node := range p.replicas {
		if !p.heard[node] {
			n++
		}
	}
	return n
}

func (p *poll) hasMajority() bool { return 2*p.silent() < len(p.replicas) }

// clear reports whether the shard's deaths are surely few enough.
func (p *poll) clear() bool {
	incidents, _ := p.peers.ledger.present()
	untold := p.silent()
	if time.Since(p.began) >= quietHour {
		untold = 0
	}
	return p.hasMajority() && !deathsOf(incidents).tooMany(p.replicas, untold)
}

func (p *poll) run(ctx context.Context, decided chan<- struct{}) {
	p.await(ctx, majorityPatience, func() bool { return len(p.asked) == 0 || p.hasMajority() })
	p.await(ctx, othersPatience, func() bool { return len(p.asked) == 0 || p.clear() })
	if p.clear() || ctx.Err() != nil {
		close(decided)
		return
	}
	p.peers.ledger.doubt(+1)
	defer p.peers.ledger.doubt(-1)
	close(decided)
	for !p.clear() && ctx.Err() == nil {
		p.askSilent()
		p.await(ctx, pollEvery, p.clear)
	}
}

// await takes answers until there are enough, for at most that long.
func (p *poll) await(ctx context.Context, patience time.Duration, enough func() bool) {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for !enough() {
		select {
		case a := <-p.answers:
			delete(p.asked, a.from)
			p.heard[a.from] = a.answered
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}
