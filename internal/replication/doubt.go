package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// A replica that has been away cannot tell what it missed, and until it has caught up its
// shard is a copy short. So it is in doubt until its leader says, on a heartbeat, that it is
// not far behind. Doubt comes only of an absence: a replica that is merely slow would drift
// in and out of it, and an operator could make nothing of that.

// leaderWait is how long a replica without a leader stays in doubt. A group that
// cannot elect one has committed nothing meanwhile.
const leaderWait tick = 100

// Doubt puts every replica in doubt. Call it when the node is back from an absence.
func (s *Store) Doubt() {
	for _, g := range s.all() {
		g.do(func() { g.doubted = s.now() + 1 })
	}
}

// CaughtUp reports whether no replica is in doubt.
func (s *Store) CaughtUp() bool {
	doubted := false
	for _, g := range s.all() {
		g.do(func() {
			if g.needsNoWord() {
				g.doubted = 0
			}
			doubted = doubted || g.doubted != 0
		})
	}
	return !doubted
}

// needsNoWord reports whether this replica still leads, or nobody does.
func (g *group) needsNoWord() bool {
	if g.role == raft.StateLeader {
		return g.desc.hasQuorum(func(id uint64) bool { return id == g.id || g.peers[id].echoed >= g.doubted })
	}
	return g.leader == raft.None && g.store.now() > g.doubted+leaderWait
}

// farBehind is the leader's word that the receiver of a heartbeat lacks what was committed
// a whole beat ago. The heartbeat's Commit is no more than that replica has acknowledged,
// which to a new leader may be nothing.
func (g *group) farBehind(beat *raftpb.Message, to *peer) bool {
	return to.copying || max(beat.GetCommit(), to.applied) < g.commits[1]
}

// reassure takes that word. A node that was paused first reads heartbeats from
// long ago, so only one counts that was sent after an answer from since the absence.
func (g *group) reassure(beat *pb.Message) {
	if !beat.FarBehind && tick(beat.FollowerBeat) >= g.doubted {
		g.doubted = 0
	}
}
