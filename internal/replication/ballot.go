package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// A candidate asks for votes only once its new term is synced, and each vote takes another sync. On slow disks
// that is seconds, in which the others would see no election and take their own turns. Of five replicas, a second
// can then win a pre-vote without the first, and the two split the real vote or depose each other.
//
// So a candidate or a voter says at each tick that it is syncing a new term, and those who hear that put off their own
// campaigns. It says nothing while it waits for anything else, so a vote that is lost holds nobody up.
// The notice names no term, and Raft never sees it. One that is lost or false costs only time.

// maxNeededBallot is for a write that waits behind many slow syncs, as while its node installs snapshots.
// It has a bound only because gossip may be wrong about who else can vote.
const maxNeededBallot = 4 * maxStanding

// tellBallot sends the notice, if an election waits for this replica's disk and that has not stalled. After [maxStanding]
// the others go on without it, if they are enough. If not, a new campaign would only throw its vote away, and wait as long for the next.
func (g *group) tellBallot(now tick) {
	s := g.store
	syncing := g.leader == raft.None && g.syncedTerm < g.hard.term && g.fit() && now < g.termSince+maxNeededBallot
	if !syncing || now >= g.termSince+maxStanding && g.othersCanElect() {
		return
	}
	for _, r := range g.desc.Replicas {
		if r.ID != g.id && !r.Learner {
			s.Peers.post(r.Node, &pb.Message{Shard: uint32(g.shard), Epoch: g.epoch, From: g.id, To: r.ID, Balloting: true})
		}
	}
}

// comesTooLate reports whether a message is from the leader that this replica gave up on, while its successor's ballot
// waits for a disk. The new term will depose that leader in any case. To follow it again meanwhile would only spoil the ballot:
// this replica would refuse its vote, or take entries that the candidate lacks, or be ordered to stand against it.
func (g *group) comesTooLate(w *pb.Message, now tick) bool {
	t := raftpb.MessageType(w.Type)
	fromLeader := t == raftpb.MsgHeartbeat || t == raftpb.MsgApp || t == raftpb.MsgTimeoutNow
	return fromLeader && g.leader == raft.None && w.Term == g.hard.term && g.election.replacing(w.Term, now)
}
