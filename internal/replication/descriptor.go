package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// Descriptor says what a shard covers and who holds it. It changes only through
// the shard's own log, so it is the truth; the directory's table follows it.
// A Descriptor's Replicas are never changed in place.
type Descriptor struct {
	Shard ident.Shard
	Range ident.Range
	// Generation is 1 at founding and rises with each change.
	Generation uint64
	// Epoch counts forced recoveries. Replicas of different epochs have
	// different histories and ignore each other.
	Epoch       uint32
	Replicas    []Replica
	NextReplica uint64
	// Incoming and Outgoing are the IDs of two voters while one is swapped for the other, and otherwise zero. See swap.go.
	Incoming, Outgoing uint64
}

// Replica is one member of a group. Its ID, which is what Raft knows it by, is
// never used twice: a node that is removed and added again is a new member.
type Replica struct {
	ID      uint64
	Node    ident.Node
	Learner bool
}

// NewDescriptor describes a shard at its founding. Every founder must be given
// the nodes in the same order.
func NewDescriptor(shard ident.Shard, r ident.Range, nodes []ident.Node) Descriptor {
	d := Descriptor{Shard: shard, Range: r, Generation: 1, NextReplica: 1}
	for _, n := range nodes {
		d.Replicas = append(d.Replicas, Replica{ID: d.NextReplica, Node: n})
		d.NextReplica++
	}
	return d
}

// Voters lists the nodes whose replicas vote.
func (d Descriptor) Voters() []ident.Node {
	var nodes []ident.Node
	for _, r := range d.Replicas {
		if !r.Learner {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

// hasSoundRange reports whether a shard of actors covers some slices, and only real ones.
func (d Descriptor) hasSoundRange() bool {
	return d.Shard == ident.Directory || d.Range.Start < d.Range.End && d.Range.End <= ident.Slices
}

// on finds the replica on a node.
func (d Descriptor) on(n ident.Node) (Replica, bool) {
	i := slices.IndexFunc(d.Replicas, func(r Replica) bool { return r.Node == n })
	if i < 0 {
		return Replica{}, false
	}
	return d.Replicas[i], true
}

func (d Descriptor) votes(n ident.Node) bool {
	r, ok := d.on(n)
	return ok && !r.Learner
}

func (d Descriptor) quorum() int { return len(d.Voters())/2 + 1 }

// without is the next generation, less the replica on a node.
func (d Descriptor) without(n ident.Node) Descriptor {
	d.Generation++
	d.Replicas = slices.DeleteFunc(slices.Clone(d.Replicas), func(r Replica) bool { return r.Node == n })
	return d
}

// with is the next generation, in which r is added or takes its node's place.
func (d Descriptor) with(r Replica) Descriptor {
	d = d.without(r.Node)
	d.Replicas = append(d.Replicas, r)
	d.NextReplica = max(d.NextReplica, r.ID+1)
	return d
}

func (d Descriptor) confState() *raftpb.ConfState {
	cs := &raftpb.ConfState{AutoLeave: new(false)}
	for _, r := range d.Replicas {
		if r.Learner {
			cs.Learners = append(cs.Learners, r.ID)
			continue
		}
		if r.ID != d.Outgoing {
			cs.Voters = append(cs.Voters, r.ID)
		}
		if d.Swapping() && r.ID != d.Incoming {
			cs.VotersOutgoing = append(cs.VotersOutgoing, r.ID)
		}
	}
	return cs
}

func (d Descriptor) proto() *pb.Descriptor {
	p := &pb.Descriptor{
		Shard: uint32(d.Shard), Start: uint32(d.Range.Start), End: uint32(d.Range.End),
		Generation: d.Generation, Epoch: d.Epoch, NextReplica: d.NextReplica,
		Incoming: d.Incoming, Outgoing: d.Outgoing,
	}
	for _, r := range d.Replicas {
		p.Replicas = append(p.Replicas, &pb.Replica{Id: r.ID, Node: uint64(r.Node), Learner: r.Learner})
	}
	return p
}

func descriptorOf(p *pb.Descriptor) Descriptor {
	d := Descriptor{
		Shard:      ident.Shard(p.GetShard()),
		Range:      ident.Range{Start: ident.Slice(p.GetStart()), End: ident.Slice(p.GetEnd())},
		Generation: p.GetGeneration(), Epoch: p.GetEpoch(), NextReplica: p.GetNextReplica(),
		Incoming: p.GetIncoming(), Outgoing: p.GetOutgoing(),
	}
	for _, r := range p.GetReplicas() {
		d.Replicas = append(d.Replicas, Replica{ID: r.Id, Node: ident.Node(r.Node), Learner: r.Learner})
	}
	return d
}

// hasQuorum reports whether most voters pass a test: during a swap, most of the old and most of the new.
func (d Descriptor) hasQuorum(test func(id uint64) bool) bool {
	return d.mostPass(d.Outgoing, test) && (!d.Swapping() || d.mostPass(d.Incoming, test))
}

func (d Descriptor) mostPass(except uint64, test func(id uint64) bool) bool {
	voters, passed := 0, 0
	for _, r := range d.Replicas {
		if !r.Learner && r.ID != except {
			voters++
			if test(r.ID) {
				passed++
			}
		}
	}
	return passed > voters/2
}
