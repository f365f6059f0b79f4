package router

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/host"
)

// The nodes that are searched are those that are in trouble, and every node of the cluster
// searches them at once. A limit on what each asker sends is no limit on what they receive:
// 300 nodes that polled for each shard once kept three machines too busy to elect any hosts.
//
// So a node asks a peer one question, about all shards, and the peer holds it until its answer
// would be news. A shard without a host then costs its replicas next to nothing for as long as
// that lasts, and all askers know of its new host half a round trip after it has one.
const (
	// holdFor is how long a peer holds a question without news.
	holdFor = 2 * time.Second
	// The back-off between two questions to one peer, while they end no search. A hand-over takes
	// milliseconds. To ask a peer that is out of reach costs nothing: the transport paces its own dials.
	firstPause = 2 * time.Millisecond
	lastPause  = 250 * time.Millisecond
)

// peer is a replica of some shards that are searched for, and what it last said. The finder's lock guards it.
type peer struct {
	id       ident.Node
	searches []*search

	hosted []uint32 // as in [pb.Hosted]
	heard  time.Time
	// suspected is set if it has fallen silent since.
	suspected bool
}

// index is where the bounds of a slice's range are, or -1 if it is not hosted.
func (p *peer) index(slice ident.Slice) int {
	if after, _ := slices.BinarySearch(p.hosted, uint32(slice)+1); after%2 == 1 && after < len(p.hosted) {
		return after - 1
	}
	return -1
}

func (p *peer) hosts(slice ident.Slice) bool { return p.index(slice) >= 0 }

// doubt is for a call that the peer has turned away. Unless the peer has spoken
// since that was sent, what it said of the call's shard no longer holds.
func (p *peer) doubt(c *call) {
	if i := p.index(c.slice); i >= 0 && !p.heard.After(c.tried) {
		p.hosted = slices.Delete(p.hosted, i, i+2)
	}
}

// listen makes sure that all replicas of a search's shard are being asked.
func (f *finder) listen(s *search) {
	shard := s.route.row(f.router.Table())
	for _, id := range slices.Concat(shard.Replicas, shard.Target) {
		p := f.peers[id]
		if p == nil {
			p = &peer{id: id}
			f.peers[id] = p
			f.router.spawn(func() { f.poll(p) })
		}
		if !slices.Contains(s.peers, p) {
			s.peers, p.searches = append(s.peers, p), append(p.searches, s)
		}
	}
}

// poll asks a peer what it hosts, for as long as a search listens to it.
func (f *finder) poll(p *peer) {
	ctx, known := f.router.ctx, uint64(0)
	for pause := firstPause; f.wanted(p); pause = min(2*pause, lastPause) {
		f.probes.Inc()
		asked, answered := time.Now(), make(chan *pb.Hosted, 1)
		request := atSlice(0)
		request.Work = &pb.Request_Probe{Probe: &pb.Probe{Known: known}}
		f.router.ask(p.id, request, asked.Add(holdFor+openAfter), func(a *pb.Answer) { answered <- a.Hosted })

		var hosted *pb.Hosted
		select {
		case hosted = <-answered:
		case <-ctx.Done():
			return
		}
		if known = hosted.GetVersion(); f.hear(p, hosted) {
			pause = firstPause
		}
		if !wake.After(ctx, f.router.Env.Jitter(pause)-time.Since(asked)) {
			return
		}
	}
}

// wanted reports whether any search listens to a peer, and forgets it if none does.
func (f *finder) wanted(p *peer) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(p.searches) == 0 {
		delete(f.peers, p.id)
	}
	return len(p.searches) > 0
}

// hear ends the searches for what a peer hosts. hosted is nil if it gave no answer.
func (f *finder) hear(p *peer, hosted *pb.Hosted) (found bool) {
	f.locked(func(then *later) {
		p.hosted, p.heard, p.suspected = hosted.GetBounds(), time.Now(), false
		for _, s := range slices.Clone(p.searches) {
			if p.hosts(s.slice) {
				f.finish(s, p.id, then)
				found = true
			}
		}
	})
	return found
}

// serveProbe says what this node hosts, once that is news to the asker. It is control
// traffic, and does not wait in the admission queue.
func (r *Router) serveProbe(probe *pb.Probe, done func(*pb.Answer)) {
	hold := func() {
		for limit := time.After(holdFor); ; {
			hosted, changed := r.hosted()
			if hosted.Version == probe.Known {
				var again <-chan time.Time
				if hosted.Version == notReady { // nothing tells of the end of that
					again = time.After(lastPause)
				}
				select {
				case <-changed:
					continue
				case <-again:
					continue
				case <-limit:
				case <-r.ctx.Done():
				}
			}
			done(answerOf(&pb.Answer{Hosted: hosted}, nil))
			return
		}
	}
	if !r.spawn(hold) {
		done(answerOf(nil, host.ErrNotHost))
	}
}

func (r *Router) hosted() (hosted *pb.Hosted, changed <-chan struct{}) {
	ranges, version, changed := r.Host.Ranges()
	if r.Ready() != nil {
		return &pb.Hosted{Version: notReady}, changed
	}
	hosted = &pb.Hosted{Version: version}
	for _, each := range ranges {
		hosted.Bounds = append(hosted.Bounds, uint32(each.Start), uint32(each.End))
	}
	return hosted, changed
}

// notReady is the version of a node that serves nothing. A host's versions are odd.
const notReady = 2
