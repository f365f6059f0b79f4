package replication

import (
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// This file is a replica's part in the recall of rejoin.go: it asks, answers, and saves the result.

func (g *group) unsure() bool { return g.rejoin.unsure(g.store.Disk.Boot()) }

// mayStand reports whether this replica could vote for itself.
func (g *group) mayStand() bool {
	return !g.unsure() && !g.rejoin.behind(g.entries.lastTerm(), g.entries.last)
}

func (g *group) heeds(w *pb.Message) bool {
	return g.rejoin.heeds(w, g.store.Disk.Boot(), entryID{term: g.entries.lastTerm(), index: g.entries.last})
}

// confirmed reports whether a leader's present voters have its log. What it committed along with an
// inherited change was counted by the former ones, whom a recall may not ask. So it commits one more entry.
func (g *group) confirmed() bool {
	at := &g.inherited
	if at.term != g.hard.term {
		return true
	}
	if at.index == 0 && g.raft.Propose(nil) == nil {
		at.index = g.entries.last + 1
	}
	return at.index != 0 && g.applied.Index >= at.index
}

// ballot is what a candidate knows of a peer's vote.
//
// A candidate that a recall did not reach may hold a vote that has since been lost. It still needs
// the vote of one that did answer the recall, and so every vote names the boots that its sender knows of.
type ballot struct {
	term, syncs uint64 // of the last vote that the peer gave
	boot        uint64 // the first sync number of its latest boot, by any voter's word
}

func (g *group) knownBoots() (boots []*pb.Boot) {
	for _, r := range g.desc.Replicas {
		if start := disk.BootStart(g.store.Disk.Mark(r.Node)); start > 0 {
			boots = append(boots, &pb.Boot{Replica: r.ID, Start: start})
		}
	}
	return boots
}

// tickRecall asks for the answers that an unsure replica lacks.
func (g *group) tickRecall(now tick) {
	s := g.store
	if s.Peers.vouched.Load() && !g.mayStand() {
		g.endRecall(&pb.Recalled{Boot: s.Disk.Boot(), Spent: g.termAfterVouch()})
	}
	if !g.unsure() && !g.mayStand() && s.excuses(ident.Node(g.rejoin.recalled.Holder), 0) {
		g.rejoin.recalled, g.rejoin.nonce = nil, 0 // the longest log has gone down since, so it asks the rest again
	}
	// A question must carry a number of this boot, which the answer's sync then saves.
	if !g.unsure() || !s.Disk.BootSaved() || g.weighAnswers() {
		return
	}
	for g.rejoin.nonce == 0 {
		g.rejoin.nonce, g.rejoin.askedAt = s.Env.Rand.Uint64(), time.Now()
	}
	for _, r := range g.rejoin.newest(g.desc).Replicas {
		g.peer(r.ID, r.Node)
	}
	for id, p := range g.peers.byID { // a leader that has spoken is among them, though no descriptor here names it
		if p.node != s.self && g.rejoin.asks(id, now) {
			s.Peers.post(p.node, &pb.Message{Shard: uint32(g.shard), Epoch: g.epoch, From: g.id, To: id, Recall: g.rejoin.nonce})
		}
	}
}

// answerRecall answers once all that it says is synced. An entry that a crash could still take
// back would leave the asker waiting for a log that nobody has.
func (g *group) answerRecall(to ident.Node, question *pb.Message) {
	if g.changeIsDue() && !g.removed {
		return // its descriptor is about to change, and it will be asked again
	}
	last := g.entries.last
	if g.removed || !g.desc.votes(g.store.self) {
		last = g.hard.commit
	}
	lastTerm, _ := g.entries.Term(last) // it is in the log
	answer := answerTo(question, &pb.Recollection{
		Desc: g.desc.proto(), Term: g.hard.term, LastTerm: lastTerm, LastIndex: last,
		Sure: g.mayStand(), Leads: g.role == raft.StateLeader,
	})
	g.writing++
	g.store.writer.add(write{g: g, hard: g.hardState(), synced: func() { g.store.Peers.post(to, answer) }})
}

// changeIsDue reports whether a change of membership is committed and not yet applied.
func (g *group) changeIsDue() bool {
	return slices.ContainsFunc(g.entries.changes, func(change uint64) bool { return g.applied.Index < change && change <= g.hard.commit })
}

func answerTo(question *pb.Message, r *pb.Recollection) *pb.Message {
	q := question
	return &pb.Message{Shard: q.Shard, Epoch: q.Epoch, From: q.To, To: q.From, Recall: q.Recall, Recollection: r}
}

// answerForNobody answers for a replica that this node has yet to get, and which has thus promised
// nothing. For one that it has given up it is silent: what that knew is now only with others.
func (s *Store) answerForNobody(to ident.Node, question *pb.Message) {
	var (
		had   pb.Descriptor
		grave pb.Tombstone
		shard = ident.Shard(question.Shard)
	)
	// In this order, since the second row replaces the first.
	for _, err := range []error{get(s.Disk.DB, rowKey(shard, rowDescriptor), &had), get(s.Disk.DB, rowKey(shard, rowTombstone), &grave)} {
		if err != nil && !errors.Is(err, disk.ErrNotFound) {
			_ = s.fatal(err)
			return
		}
	}
	self, _ := descriptorOf(&had).on(s.self)
	if newer(question.Epoch, question.To, had.Epoch, self.ID) && newer(question.Epoch, question.To, grave.Epoch, grave.Replica) {
		s.Peers.post(to, answerTo(question, new(pb.Recollection)))
	}
}

func (g *group) hearAnswer(w *pb.Message) {
	if g.unsure() && w.Recall == g.rejoin.nonce {
		g.rejoin.hear(w.From, w.Recollection)
		g.weighAnswers()
	}
}

// silent lists the replicas of d whose answers would make the set complete. Of one or two voters
// the others are no majority, so the learners count too: one may have been promoted. Not one
// whose disk is gone, though, for that is what a power cut makes of a node that was just joining.
func (g *group) silent(d Descriptor) (nodes []ident.Node) {
	othersSuffice := d.hasQuorum(func(id uint64) bool { return id != g.id })
	var silence time.Duration
	if g.rejoin.nonce != 0 {
		silence = time.Since(g.rejoin.askedAt)
	}
	for _, r := range d.Replicas {
		excused := r.Learner && (othersSuffice || g.store.Gone != nil && g.store.Gone(r.Node))
		if r.ID != g.id && g.rejoin.answers[r.ID] == nil && !excused && !g.store.excuses(r.Node, silence) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

func (s *Store) excuses(n ident.Node, silence time.Duration) bool {
	return s.Excused != nil && s.Excused(n, silence)
}

// weighAnswers ends the recall if the answers are enough.
func (g *group) weighAnswers() (ended bool) {
	d := g.rejoin.newest(g.desc)
	r := g.rejoin.weigh(d, g.store.Disk.Boot(), g.hard.term, len(g.silent(d)))
	if r != nil {
		g.endRecall(r)
	}
	return r != nil
}

// endRecall saves what the replica has learnt. Whatever it says from now on waits behind that write.
func (g *group) endRecall(r *pb.Recalled) {
	g.rejoin.recalled, g.rejoin.answers = r, nil
	if r.Spent > g.hard.term {
		// Raft takes a term only from a message. It refuses this request, and the refusal goes nowhere.
		// A replica that is vouched for may have a leader, or be one, and would ignore any request but a hand-over's.
		_ = g.raft.Step(&raftpb.Message{
			Type: new(raftpb.MsgVote), From: new(uint64(math.MaxInt64)), To: new(g.id), Term: new(r.Spent), Context: []byte("CampaignTransfer"),
		})
	}
	g.advance()
	g.writing++
	g.store.writer.add(write{g: g, hard: g.hardState()})
	g.election.begin(g.store.now())
}

// recalledAtSplit is for the replica that the next entry makes. If that entry may date from
// before the boot, so may the replica, and then it starts unsure.
func (g *group) recalledAtSplit() *pb.Recalled {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unsure() || g.rejoin.behind(g.applied.Term, g.applied.Index) {
		return nil
	}
	return g.store.sure()
}

// recalledAtInstall is for a replica that a snapshot makes in place of old, which is stopped or nil.
// A replica that seems new to this disk may only have been lost from it.
func (s *Store) recalledAtInstall(d Descriptor, old *group) *pb.Recalled {
	switch self, _ := d.on(s.self); {
	case old != nil && old.id == self.ID && old.epoch == d.Epoch:
		return old.rejoin.recalled
	case s.Disk.Settled():
		return s.sure()
	}
	return nil
}

// sure is for a replica that has no past to recall.
func (s *Store) sure() *pb.Recalled {
	if boot := s.Disk.Boot(); boot != 0 {
		return &pb.Recalled{Boot: boot}
	}
	return nil
}

// Vouch takes an operator's word that the disk has lost nothing, or that what it has lost
// is given up (givenup.go). That ends every wait in [Store.Unsure].
func (s *Store) Vouch() {
	syncs := s.Disk.Syncs()
	s.vouchedLogs.note(s.Replicas())
	s.Peers.vouch(syncs)
}

// Wait is a voter that cannot go on without word from other replicas.
type Wait struct {
	Shard ident.Shard
	// For is empty if it has heard from all, and is about to go on.
	For []ident.Node
}

// Unsure lists the voters that have yet to recall what they promised, or that have
// no leader and lack entries which they may have acknowledged, or whose disk is in dispute (incarnation.go).
func (s *Store) Unsure() (waits []Wait) {
	if s.Disk.Boot() == 0 {
		return nil
	}
	for _, g := range s.groups.all() {
		g.mu.Lock()
		switch {
		case !g.stopped && s.Peers.disputed():
			waits = append(waits, Wait{g.shard, s.Peers.whoIs(silent)})
		case g.stopped || g.mayStand():
		case !g.desc.votes(s.self) && !g.rejoin.newest(g.desc).votes(s.self):
			// While it is unsure it takes no entries, so only the answers can tell it of its promotion.
		case g.unsure():
			waits = append(waits, Wait{g.shard, g.silent(g.rejoin.newest(g.desc))})
		case g.leader == raft.None:
			waits = append(waits, Wait{g.shard, []ident.Node{ident.Node(g.rejoin.recalled.Holder)}})
		}
		g.mu.Unlock()
	}
	return waits
}
