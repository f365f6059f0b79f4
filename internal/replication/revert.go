package replication

import (
	"fmt"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A process can go back in time together with its disk, as when a virtual machine is reverted with
// its memory, or thaws after a copy has taken its place. No check at the start sees that. So every
// message says how far its sender has seen the receiver's disk go, and a node that has not gone
// so far stops before it acts on the message.
//
// Nor may its peers act on what it says meanwhile. But a number below the mark proves nothing by
// itself, since gossip overtakes messages. So the bar is the mark as it stood when the connection
// was made, which such a process has to do anew, or the start of the sender's latest boot. A sound
// peer loses a few queued messages by that, at worst.

// bars holds each peer's mark as of its latest connection.
type bars struct {
	mu    sync.RWMutex
	marks map[ident.Node]uint64
}

func (p *PeerGate) connected(peer ident.Node) {
	p.seqs.connected(peer)
	p.bars.mu.Lock()
	defer p.bars.mu.Unlock()
	p.bars.marks[peer] = p.disk.Mark(peer)
}

func (p *PeerGate) bar(peer ident.Node) uint64 {
	p.bars.mu.RLock()
	defer p.bars.mu.RUnlock()
	return max(p.bars.marks[peer], disk.BootStart(p.disk.Mark(peer)))
}

// bothCurrent reports whether a message shows neither this node nor its sender to have gone back.
func (p *PeerGate) bothCurrent(from ident.Node, w *pb.Message) bool {
	switch syncs, with := p.disk.Syncs(), p.seqs.get(from); {
	case w.Seen > syncs:
		p.disk.Fail(fmt.Errorf("%w: it is at sync %d, but node %v saw it reach %d", disk.ErrStale, syncs, from, w.Seen))
	case p.disk.Rival(w.Seen) && !p.disk.Vouched():
		p.disk.Fail(fmt.Errorf("%w: node %v saw another copy of it make sync %d", disk.ErrStale, from, w.Seen))
	case peerSeq(w.SeenMoment).after(with.ours):
		p.disk.Fail(fmt.Errorf("%w: node %v has heard from it at a moment that it has yet to reach", disk.ErrReverted, from))
	case w.Refused:
		p.estranged(from, w)
	case w.Syncs < p.bar(from), with.bar.after(peerSeq(w.Moment)):
		p.post(from, &pb.Message{Refused: true})
	case p.estranged(from, w):
		p.post(from, &pb.Message{Refused: true, Disowns: true})
		p.disk.Witness(from, w.Syncs) // the questions of incarnation.go may yet tell which is the copy
		return w.Shard == noShard
	default:
		p.hearStamp(from, w, with.ours)
		p.seqs.hear(from, peerSeq(w.Moment), peerSeq(w.SeenMoment), p.clock.now())
		return true
	}
	return false
}

// hasForgotten reports whether a replica's very id shows that this disk has gone back. If the
// other voters are no majority, none is added before this replica has the change in its log.
// That finds out a copy from when a group had one voter, though it has since gone its own way.
func (g *group) hasForgotten(id uint64) bool {
	d := &g.desc
	return id >= d.NextReplica && !d.hasQuorum(func(other uint64) bool { return other != g.id }) &&
		!slices.ContainsFunc(g.entries.changes, func(change uint64) bool { return change > g.applied.Index })
}
