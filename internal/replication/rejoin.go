package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// A disk that cannot prove that it has all its writes (see [disk.Disk.Boot]) may have lost a vote
// or an acknowledgement, and the only sure witness of one is another replica. So each replica on
// such a disk is unsure: it takes no part in Raft until it has recalled, from the others, the most
// that it can have promised. This is the recovery protocol of Viewstamped Replication.
//
// It needs the term and the last entry of
//
//   - every other voter, sure or not, so that a group which lost all power starts again; or
//   - a majority that is sure without it, with the leader among them.
//
// Either meets every majority that it can have been part of, in a replica that remembers, if any
// does. It then takes the highest term with its vote spent, and from then on votes for no log, its
// own included, that is behind the longest. So whoever it elects has all that it acknowledged.
//
// The voters are those of the newest descriptor that any answer has. That is enough, though the
// group may have changed again. A majority meets the majorities of the next membership too, and a
// replica that has the change after that in its log has applied the next before it answers.
//
// To insist on a log whose holder cannot be elected would end the group. So a learner, or a voter
// that knows of its removal, answers only for what it knows to be committed. Nothing more may
// rest on its word, and so it is sent no entry beyond a change of its own place: see [group.feedLimit].

const (
	// recallBriskly is for how long the silent are asked at every tick, and not at every beat.
	recallBriskly tick = 20
	// recallAgain is how often those are asked that have answered, since their answers may change.
	recallAgain = 2 * beat
)

// rejoin decides from the answers when a replica may vote again, and for whom. It does no I/O.
type rejoin struct {
	recalled *pb.Recalled // saved with the vote, and never changed in place; nil if it never had to

	nonce   uint64                      // of its questions
	askedAt time.Time                   // when that was drawn
	openAt  tick                        // when it was opened
	answers map[uint64]*pb.Recollection // while it is unsure
}

// unsure reports whether the replica has yet to recall what it promised before that boot of its disk.
func (r *rejoin) unsure(boot uint64) bool { return r.recalled.GetBoot() != boot }

// behind reports whether a log that ends so may lack an entry that this replica once acknowledged.
func (r *rejoin) behind(term, index uint64) bool {
	last := r.recalled
	return term < last.GetLastTerm() || term == last.GetLastTerm() && index < last.GetLastIndex()
}

// heeds reports whether Raft may see a peer's message, in a replica whose log ends at last.
func (r *rejoin) heeds(w *pb.Message, boot uint64, last entryID) bool {
	if r.unsure(boot) {
		return false
	}
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgVote:
		return !r.behind(w.LogTerm, w.Index) && w.Term > r.recalled.GetSpent()
	case raftpb.MsgPreVote:
		return !r.behind(w.LogTerm, w.Index)
	case raftpb.MsgTimeoutNow:
		return !r.behind(last.term, last.index)
	}
	return true
}

// asks reports whether a replica is to be asked at this tick.
func (r *rejoin) asks(id uint64, now tick) bool {
	silent := r.answers[id] == nil && (now-r.openAt < recallBriskly || now%beat == 0)
	return silent || now%recallAgain == 0
}

func (r *rejoin) hear(from uint64, answer *pb.Recollection) {
	if r.answers == nil {
		r.answers = map[uint64]*pb.Recollection{}
	}
	r.answers[from] = answer
}

// newest is the replica's own descriptor, or a later one from an answer.
func (r *rejoin) newest(d Descriptor) Descriptor {
	for _, a := range r.answers {
		if a.Desc.GetGeneration() > d.Generation {
			d = descriptorOf(a.Desc)
		}
	}
	return d
}

// weigh returns the most that the replica can have promised, or nil if the answers are not enough.
// It has saved that term, and so many of the replicas of d are silent without an excuse.
func (r *rejoin) weigh(d Descriptor, boot, term uint64, silent int) *pb.Recalled {
	most := &pb.Recalled{Boot: boot, Spent: term}
	var leadersTerm uint64
	for _, replica := range d.Replicas {
		a := r.answers[replica.ID]
		most.Spent = max(most.Spent, a.GetTerm())
		if a.GetLeads() {
			leadersTerm = max(leadersTerm, a.Term)
		}
		if a != nil && (a.LastTerm > most.LastTerm || a.LastTerm == most.LastTerm && a.LastIndex > most.LastIndex) {
			most.LastTerm, most.LastIndex, most.Holder = a.LastTerm, a.LastIndex, uint64(replica.Node)
		}
	}
	// The leader may still count a lost acknowledgement toward an entry that no other has yet.
	led := leadersTerm == most.Spent && d.hasQuorum(func(id uint64) bool { return r.answers[id].GetSure() })
	if led || silent == 0 {
		return most
	}
	return nil
}
