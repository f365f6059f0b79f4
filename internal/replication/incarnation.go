package replication

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A copy that rebooted among other copies was checked by them. Moved here while it runs, it looks like
// its original after a reboot, and its log may differ from ours under the same terms. Hence the incarnation
// check: if a peer has a new boot, and did not ask us as it started, we ignore it until it confirms that it
// made the last sync that we saw from each of its earlier boots.
//
// A sound disk does so at once, since a number leaves a node only after its sync. One that skipped the
// number is a copy, or lost its last syncs and was cleared while this witness was away, or is being asked
// by a copy. It takes no part in Raft, and asks the roster which:
//
//   - It is set aside if a majority names such numbers, as at its start. So it is if all
//     have answered, and none backs it: then its boot was begun somewhere else. But if its only
//     peer has seen it start since, it waits for an operator, as it would have at that start.
//   - It owns to the number after all if one member backs it and no majority
//     can be against it, or if an operator has vouched for it since it started.
//
// Both questions are heartbeats for a shard that cannot exist.
const (
	noShard = math.MaxUint32

	askOwn  = 0 // as the epoch, with the number as the sender; a rejection if the asker has seen the disk start since
	askBack = 1 // the answer is a rejection from a peer that is not against the disk, and does not back it

	// A peer's word counts for this long, so that those of different occasions do not add up.
	wordLasts = 10 * beat
)

type stance int

const (
	silent stance = iota
	against
	wary // against it, but has seen it start since
	neutral
	backs
)

// dispute is what the members have lately said of a disk that was asked about a number which it skipped.
type dispute struct {
	until atomic.Int64 // the tick at which it lapses

	mu      sync.Mutex
	words   map[ident.Node]word
	askedAt tick
	// settled has the peers that have named a skipped number, and whether the members or an operator have cleared the disk since.
	settled map[ident.Node]bool
}

type word struct {
	stance stance
	at     tick
}

func (p *PeerGate) ask(to ident.Node, question uint32, number uint64) {
	p.post(to, &pb.Message{
		Shard: noShard, Epoch: question, From: number, Type: int32(raftpb.MsgHeartbeat), Term: 1,
		Reject: question == askOwn && !p.disk.Unannounced(to),
	})
}

// CheckIncarnation reports whether a peer's disk is known to go on from the one that was heard before. If not, it asks.
// It never blocks.
func (p *PeerGate) CheckIncarnation(peer ident.Node) bool {
	number := p.disk.Unowned(peer)
	if number != 0 {
		p.ask(peer, askOwn, number)
	}
	return number == 0
}

// hearIncarnationCheck takes in a message for [noShard].
func (p *PeerGate) hearIncarnationCheck(from ident.Node, w *pb.Message) {
	answer := missing(w)
	switch {
	case w.Missing && w.Epoch == askOwn:
		if p.disk.Owned(from, w.To) {
			p.CheckIncarnation(from) // there may be more boots
		}
	case w.Missing && w.Reject:
		p.weigh(from, neutral)
	case w.Missing:
		p.weigh(from, backs)
	case w.Epoch == askOwn:
		says := against
		if w.Reject {
			says = wary
		}
		if !p.disk.Skipped(w.From) || p.accuse(from, says) {
			p.post(from, answer)
		}
	case p.CheckIncarnation(from):
		answer.Reject = p.disk.Unannounced(from)
		p.post(from, answer)
	}
}

// accuse is weigh for a peer that names a skipped number. A vouch that came before lets the
// disk vote, but settles nothing: it may have been given among the copies.
func (p *PeerGate) accuse(peer ident.Node, says stance) (cleared bool) {
	cleared = p.weigh(peer, says)
	d := &p.dispute
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.settled == nil {
		d.settled = map[ident.Node]bool{}
	}
	d.settled[peer] = d.settled[peer] || cleared && !p.vouched.Load()
	return cleared
}

func (d *dispute) settle() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for peer := range d.settled {
		d.settled[peer] = true
	}
}

// AccusedBy reports whether that peer has named a number which this disk skipped, and nobody has cleared it since.
func (p *PeerGate) AccusedBy(peer ident.Node) bool {
	p.dispute.mu.Lock()
	defer p.dispute.mu.Unlock()
	settled, named := p.dispute.settled[peer]
	return named && !settled
}

// Backed reports whether this disk is in a majority of its roster of which none has named a number that it skipped.
// If not, it asks those that are silent. A peer answers only after it has named its numbers, so no accuser is counted early.
func (p *PeerGate) Backed() bool {
	backers := slices.DeleteFunc(append(p.whoIs(backs), p.whoIs(neutral)...), p.AccusedBy)
	if 2*(1+len(backers)) > len(p.roster()) {
		return true
	}
	for _, id := range p.whoIs(silent) {
		p.ask(id, askBack, 1)
	}
	return false
}

// weigh takes a peer's word, and reports whether this disk is cleared.
func (p *PeerGate) weigh(peer ident.Node, says stance) (cleared bool) {
	roster := p.roster()
	if p.vouched.Load() {
		p.dispute.note(peer, word{says, p.clock.now()})
		return true
	} else if !slices.Contains(roster, peer) {
		return false // it cannot put the disk in dispute, but may be an original that the copies have removed
	}
	spared := says == wary && len(roster) == 2
	if says == wary {
		says = against
	}
	d, now := &p.dispute, p.clock.now()
	d.note(peer, word{says, now})
	d.mu.Lock()
	defer d.mu.Unlock()
	switch who := d.tally(p.disk.Node(), roster, now); {
	case len(who[against]) == 0, len(who[backs]) > 0 && 2*(len(who[against])+len(who[silent])) <= len(roster):
		d.until.Store(0)
		return true
	case 2*len(who[against]) > len(roster), len(who[silent]) == 0 && !spared:
		p.disk.Fail(fmt.Errorf("%w, since nodes %v saw syncs that it never made", disk.ErrForked, who[against]))
	case d.askedAt == 0 || now-d.askedAt >= beat: // no oftener, since a question may be answered by another
		d.askedAt = now
		for _, id := range who[silent] {
			p.ask(id, askBack, 1)
		}
	}
	if tick(d.until.Swap(int64(now+wordLasts))) <= now {
		p.log.Warn("a peer saw syncs that this disk never made, so it does not vote until the other nodes have answered", "peer", peer)
	}
	return false
}

func (d *dispute) note(peer ident.Node, w word) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.words == nil {
		d.words = map[ident.Node]word{}
	}
	d.words[peer] = w
}

// tally needs mu.
func (d *dispute) tally(self ident.Node, roster []ident.Node, now tick) (who [backs + 1][]ident.Node) {
	for _, id := range roster {
		w := d.words[id]
		if now-w.at > wordLasts {
			w.stance = silent
		}
		if id != self {
			who[w.stance] = append(who[w.stance], id)
		}
	}
	return who
}

// disputed reports whether this node must keep out of Raft for now.
func (p *PeerGate) disputed() bool {
	return p.clock.now() < tick(p.dispute.until.Load()) && !p.vouched.Load()
}

// Accusers names the members that saw syncs which this disk skipped, while that keeps it out of Raft.
func (p *PeerGate) Accusers() []ident.Node {
	if !p.disputed() {
		return nil
	}
	return p.whoIs(against)
}

func (p *PeerGate) whoIs(stance stance) []ident.Node {
	roster := p.roster()
	p.dispute.mu.Lock()
	defer p.dispute.mu.Unlock()
	return p.dispute.tally(p.disk.Node(), roster, p.clock.now())[stance]
}

// checkIncarnations does not wait to be spoken to, since followers have nothing to say to each other.
func (g *group) checkIncarnations() {
	for _, r := range g.desc.Replicas {
		g.store.Peers.CheckIncarnation(r.Node)
	}
}
