package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// A change of membership takes effect on a replica when it learns that the change is committed,
// and in Raft only a leader tells it so. If the leader dies having told some, the others count
// the old voters and may never elect another. So replicas also tell each other, as they canvass.

// lastDecided names the last committed change in the log, or else the entry at which
// the log was truncated, which is no earlier than any change that went with it.
func (g *group) lastDecided() *pb.Decided {
	index := g.entries.truncated()
	for _, change := range g.entries.changes {
		if change <= g.hard.commit {
			index = change
		}
	}
	term, _ := g.entries.Term(index) // it is in the log
	return &pb.Decided{Index: index, Term: term, KnownIn: g.hard.term}
}

// learnDecided commits the log up to an entry that a peer knows to be committed, if that settles a change.
//
// Two logs that share an entry share all before it. This replica must also have reached the peer's
// term: a leader of an earlier one may lack the entry, and would be told that the two logs match.
func (g *group) learnDecided(d *pb.Decided) {
	if d == nil || g.leader != raft.None || g.hard.term < d.KnownIn {
		return
	}
	settles := slices.ContainsFunc(g.entries.changes, func(change uint64) bool { return g.hard.commit < change && change <= d.Index })
	if term, err := g.entries.Term(d.Index); !settles || err != nil || term != d.Term {
		return
	}
	// A heartbeat from nobody moves the commit index, and leaves this replica without a leader.
	_ = g.raft.Step(&raftpb.Message{Type: new(raftpb.MsgHeartbeat), From: new(raft.None), To: new(g.id), Term: new(g.hard.term), Commit: new(d.Index)})
}
