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

func (s *Store) ask(to ident.Node, question uint32, number uint64) {
	s.post(to, &pb.Message{
		Shard: noShard, Epoch: question, From: number, Type: int32(raftpb.MsgHeartbeat), Term: 1,
		Reject: question == askOwn && !s.Disk.Unannounced(to),
	})
}

// checkIncarnation reports whether a peer's disk is known to go on from the one that was heard before. If not, it asks.
func (s *Store) checkIncarnation(peer ident.Node) bool {
	number := s.Disk.Unowned(peer)
	if number != 0 {
		s.ask(peer, askOwn, number)
	}
	return number == 0
}

// CheckIncarnation is false while a peer has yet to confirm a sync of an earlier boot, and then asks it.
// It never blocks.
func (s *Store) CheckIncarnation(peer ident.Node) bool { return s.checkIncarnation(peer) }

// checkIncarnations does not wait to be spoken to, since followers have nothing to say to each other.
func (g *group) checkIncarnations() {
	for _, r := range g.desc.Replicas {
		g.store.checkIncarnation(r.Node)
	}
}

// hearIncarnationCheck takes in a message for [noShard].
func (s *Store) hearIncarnationCheck(from ident.Node, w *pb.Message) {
	answer := missing(w)
	switch {
	case w.Missing && w.Epoch == askOwn:
		if s.Disk.Owned(from, w.To) {
			s.checkIncarnation(from) // there may be more boots
		}
	case w.Missing && w.Reject:
		s.weigh(from, neutral)
	case w.Missing:
		s.weigh(from, backs)
	case w.Epoch == askOwn:
		says := against
		if w.Reject {
			says = wary
		}
		if !s.Disk.Skipped(w.From) || s.accuse(from, says) {
			s.post(from, answer)
		}
	case s.checkIncarnation(from):
		answer.Reject = s.Disk.Unannounced(from)
		s.post(from, answer)
	}
}

// accuse is weigh for a peer that names a skipped number. A vouch that came before lets the
// disk vote, but settles nothing: it may have been given among the copies.
func (s *Store) accuse(peer ident.Node, says stance) (cleared bool) {
	cleared = s.weigh(peer, says)
	d := &s.dispute
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.settled == nil {
		d.settled = map[ident.Node]bool{}
	}
	d.settled[peer] = d.settled[peer] || cleared && !s.vouched.Load()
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
func (s *Store) AccusedBy(peer ident.Node) bool {
	s.dispute.mu.Lock()
	defer s.dispute.mu.Unlock()
	settled, named := s.dispute.settled[peer]
	return named && !settled
}

// Backed reports whether this disk is in a majority of its roster of which none has named a number that it skipped.
// If not, it asks those that are silent. A peer answers only after it has named its numbers, so no accuser is counted early.
func (s *Store) Backed() bool {
	backers := slices.DeleteFunc(append(s.whoIs(backs), s.whoIs(neutral)...), s.AccusedBy)
	if 2*(1+len(backers)) > len(s.Roster()) {
		return true
	}
	for _, id := range s.whoIs(silent) {
		s.ask(id, askBack, 1)
	}
	return false
}

// weigh takes a peer's word, and reports whether this disk is cleared.
func (s *Store) weigh(peer ident.Node, says stance) (cleared bool) {
	roster := s.Roster()
	if s.vouched.Load() {
		s.dispute.note(peer, word{says, s.now()})
		return true
	} else if !slices.Contains(roster, peer) {
		return false // it cannot put the disk in dispute, but may be an original that the copies have removed
	}
	spared := says == wary && len(roster) == 2
	if says == wary {
		says = against
	}
	d, now := &s.dispute, s.now()
	d.note(peer, word{says, now})
	d.mu.Lock()
	defer d.mu.Unlock()
	switch who := d.tally(s.self, roster, now); {
	case len(who[against]) == 0, len(who[backs]) > 0 && 2*(len(who[against])+len(who[silent])) <= len(roster):
		d.until.Store(0)
		return true
	case 2*len(who[against]) > len(roster), len(who[silent]) == 0 && !spared:
		s.Disk.Fail(fmt.Errorf("%w, since nodes %v saw syncs that it never made", disk.ErrForked, who[against]))
	case d.askedAt == 0 || now-d.askedAt >= beat: // no oftener, since a question may be answered by another
		d.askedAt = now
		for _, id := range who[silent] {
			s.ask(id, askBack, 1)
		}
	}
	if tick(d.until.Swap(int64(now+wordLasts))) <= now {
		s.Env.Log.Warn("a peer saw syncs that this disk never made, so it does not vote until the other nodes have answered", "peer", peer)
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
func (s *Store) disputed() bool { return s.now() < tick(s.dispute.until.Load()) && !s.vouched.Load() }

// Accusers names the members that saw syncs which this disk skipped, while that keeps it out of Raft.
func (s *Store) Accusers() []ident.Node {
	if !s.disputed() {
		return nil
	}
	return s.whoIs(against)
}

func (s *Store) whoIs(stance stance) []ident.Node {
	roster := s.Roster()
	s.dispute.mu.Lock()
	defer s.dispute.mu.Unlock()
	return s.dispute.tally(s.self, roster, s.now())[stance]
}
