package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// Observer is told what a store's replicas do, so that a simulation can check Raft's invariants
// as it goes. Its methods may run under a group's lock, and must not block or change their arguments.
type Observer interface {
	// Opened gives a replica as its disk has it.
	Opened(State)
	// Elected gives a replica that has just won its term, before its first entry.
	Elected(State)
	// Committed gives a replica whose commit index has risen.
	Committed(State)
	// Appended gives a replica whose log now ends with those entries, which may not be synced.
	Appended(State, []*raftpb.Entry)
	// Applied gives an entry that is about to be applied.
	Applied(GroupID, *raftpb.Entry)
	// Sent gives a message that is leaving the node.
	Sent(*pb.Message)
}

// GroupID names a Raft group. A forced recovery begins another.
type GroupID struct {
	Shard ident.Shard
	Epoch uint32
}

// State is a copy of what Raft knows of a replica.
type State struct {
	GroupID
	Replica            uint64
	Term, Vote, Commit uint64
	// The log has the entries after Truncated, up to Last.
	Truncated, Last uint64
	// TermAt gives the term of any entry from Truncated to Last.
	TermAt func(index uint64) uint64
}

// observe tells the store's observer, if it has one. The caller holds the lock.
func (g *group) observe(tell func(Observer, State)) {
	if g.store.Observer == nil {
		return
	}
	log := &raftLog{terms: slices.Clone(g.entries.terms)}
	tell(g.store.Observer, State{
		GroupID: GroupID{g.shard, g.epoch}, Replica: g.id, Term: g.hard.term, Vote: g.hard.vote, Commit: g.hard.commit,
		Truncated: g.entries.truncated(), Last: g.entries.last,
		TermAt: func(index uint64) uint64 { return log.terms[log.run(index)].term },
	})
}
