package replication

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// An operator who vouches for old disks gives up what was written since. A replica that was away may still
// have that, committed and applied. Raft takes it that no such replica exists, in two places:
//
//   - It takes entries of equal term and index for the same. So a replica that is vouched for leaps to a term
//     that the history which it may have lost cannot have reached. No majority that it is part of uses an old one again.
//   - A follower acknowledges all that it has committed, without comparing that. So an acknowledgement
//     names its entry's term, and a leader counts none for an entry that it has not.
//
// The leader then shows that follower its own entry, and the follower sets its disk aside. If the leader has truncated its log
// beyond there, it sends a snapshot, which replaces all the follower's rows. And a follower that has committed
// nothing that was given up is only behind.
//
// A split's upper half gets the number that a given-up one may have had. So it goes on from its shard's term, and not from 1.
//
// Logs can also fork with no leap between them: by two vouches within seconds, or beside a copy that was vouched for elsewhere.
// Nobody has then said which is to go on. The leader counts no such acknowledgement either, and once it has committed
// an entry without that follower, a majority has its log and it overrules the follower. Where even the terms
// are the same, the logs' sums show it: see logsum.go.
//
// If the vouch was true nothing is contradicted, and it has cost an election.

// leap is more terms than a group goes through between a copy of its disks and their return.
const leap = 1 << 24

// termAfterVouch also follows the clock, so that a second return to the same copies leaps beyond the first.
// A wrong clock costs only that, and the random part still keeps the two from using the same terms.
func (g *group) termAfterVouch() uint64 {
	e := g.store.Env
	now := uint64(max(e.Now().UnixMicro(), 0))
	return max(g.hard.term+2*leap+e.Rand.Uint64N(leap), now)
}

// vouchedBetween reports whether a leap lies between two terms. Without one, nobody has said which of two histories is to go on.
func vouchedBetween(earlier, later uint64) bool { return later >= earlier+leap }

// leaptTerm is the replica's term if its group was ever vouched for, and otherwise zero.
func (g *group) leaptTerm() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !vouchedBetween(0, g.hard.term) {
		return 0
	}
	return g.hard.term
}

// firstTermOfHalf tells the rows that an upper half begins with from those of one that was given up.
func (l *Lead) firstTermOfHalf() uint64 { return l.g.leaptTerm() }

// FollowsVouch reports whether this is the first term with entries since a replica was vouched for.
func (l *Lead) FollowsVouch() bool {
	l.g.mu.Lock()
	defer l.g.mu.Unlock()
	terms := l.g.entries.terms
	return len(terms) > 1 && vouchedBetween(terms[len(terms)-2].term, terms[len(terms)-1].term)
}

// acknowledgedTerm is the term of the entry that an answer to an append accepts. It is zero if
// the answer has waited for its sync while a later leader came, who may have replaced that entry.
func (g *group) acknowledgedTerm(answer *raftpb.Message) uint64 {
	if answer.GetTerm() != g.hard.term {
		return 0
	}
	term, _ := g.entries.Term(answer.GetIndex()) // zero if it is truncated
	return term
}

// acknowledgesGivenUp reports whether a follower has accepted an entry that this leader's history has not. It is then told so.
func (g *group) acknowledgesGivenUp(p *peer, w *pb.Message) bool {
	if g.role != raft.StateLeader || w.Term != g.hard.term || w.Reject || w.LogTerm == 0 {
		return false
	}
	forked := g.entries.contradicts(entryID{w.Index, w.LogTerm}, logSum(w.LogSum))
	if term, err := g.entries.Term(w.Index); errors.Is(err, raft.ErrCompacted) || term == w.LogTerm && !forked {
		return false
	}
	own := g.appendAfter(min(w.Index, g.entries.last), w.From, nil)
	if forked || own.Overrules || vouchedBetween(w.LogTerm, w.Term) {
		g.store.Peers.post(p.node, own)
	}
	return true
}

// checkNotGivenUp fails if a leader's append contradicts what this replica knows to be committed.
func (g *group) checkNotGivenUp(w *pb.Message) error {
	if w.Term < g.hard.term || w.Index > g.hard.commit {
		return nil
	}
	committed, _ := g.entries.Term(g.hard.commit) // it is in the log
	if !vouchedBetween(committed, w.Term) && !w.Overrules {
		return nil
	}
	// Terms never fall along a log, which says something even of an entry that is truncated.
	own, err := g.entries.Term(w.Index)
	switch contradicts := w.LogTerm > committed || err == nil && w.LogTerm != own; {
	case !contradicts:
		return nil
	case vouchedBetween(committed, w.Term):
		return disk.ErrGivenUp
	}
	return errForkedLog
}
