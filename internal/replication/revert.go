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

func (s *Store) connected(peer ident.Node) {
	s.peerSeqs.connected(peer)
	s.bars.mu.Lock()
	defer s.bars.mu.Unlock()
	s.bars.marks[peer] = s.Disk.Mark(peer)
}

func (s *Store) bar(peer ident.Node) uint64 {
	s.bars.mu.RLock()
	defer s.bars.mu.RUnlock()
	return max(s.bars.marks[peer], disk.BootStart(s.Disk.Mark(peer)))
}

// bothCurrent reports whether a message shows neither this node nor its sender to have gone back.
func (s *Store) bothCurrent(from ident.Node, w *pb.Message) bool {
	switch syncs, with := s.Disk.Syncs(), s.peerSeqs.get(from); {
	case w.Seen > syncs:
		s.Disk.Fail(fmt.Errorf("%w: it is at sync %d, but node %v saw it reach %d", disk.ErrStale, syncs, from, w.Seen))
	case s.Disk.Rival(w.Seen) && !s.Disk.Vouched():
		s.Disk.Fail(fmt.Errorf("%w: node %v saw another copy of it make sync %d", disk.ErrStale, from, w.Seen))
	case peerSeq(w.SeenMoment).after(with.ours):
		s.Disk.Fail(fmt.Errorf("%w: node %v has heard from it at a moment that it has yet to reach", disk.ErrReverted, from))
	case w.Refused:
		s.estranged(from, w)
	case w.Syncs < s.bar(from), with.bar.after(peerSeq(w.Moment)):
		s.post(from, &pb.Message{Refused: true})
	case s.estranged(from, w):
		s.post(from, &pb.Message{Refused: true, Disowns: true})
		s.Disk.Witness(from, w.Syncs) // the questions of incarnation.go may yet tell which is the copy
		return w.Shard == noShard
	default:
		s.hearStamp(from, w, with.ours)
		s.peerSeqs.hear(from, peerSeq(w.Moment), peerSeq(w.SeenMoment), s.now())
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
