package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Reshape takes the next step towards having exactly these voters, and reports
// whether they are reached. It remembers nothing and never waits: call it until
// it says so, and if the Lead ends, let the next leader go on.
//
// A newcomer joins as a learner, gets a snapshot, and votes only once it keeps
// up. No voter leaves before its successor is that far. A newcomer that swaps names takes
// the place of that voter in one step, whether or not the target still has it.
func (l *Lead) Reshape(target []ident.Node, swaps ...Swap) (settled bool) {
	l.do(func() {
		if len(target) > 0 && l.g.applied.Index >= l.changeAt {
			settled = l.reshape(target, swaps)
		}
	})
	return settled
}

func (l *Lead) reshape(target []ident.Node, swaps []Swap) (settled bool) {
	g, d, now := l.g, l.g.desc, l.g.store.now()
	if d.Swapping() {
		return l.finishSwap(target)
	}
	var ready, learning, leaving, gone []Replica
	for _, r := range d.Replicas {
		switch wanted := slices.Contains(target, r.Node); {
		case r.Learner && !wanted:
			return l.change(raftpb.ConfChangeRemoveNode, r, d.without(r.Node))
		case r.Learner && (g.keepsUp(r, now) || g.peers.byID[r.ID].round.met && g.peers.byID[r.ID].responsive(now)):
			ready = append(ready, r)
		case r.Learner:
			learning = append(learning, r)
		case wanted:
		case r.ID == g.id || g.peers.byID[r.ID].responsive(now):
			leaving = append(leaving, r)
		default:
			gone = append(gone, r)
		}
	}
	for _, n := range target {
		if _, ok := d.on(n); !ok {
			r := Replica{ID: d.NextReplica, Node: n, Learner: true}
			return l.change(raftpb.ConfChangeAddLearnerNode, r, d.with(r))
		}
	}

	spare := len(d.Voters()) - len(target)
	switch {
	case len(gone) > 0 && (spare > 0 || spare == 0 && len(ready) > 0):
		// A dead voter goes first: beside its successor it would raise the quorum.
		return l.remove(gone[0])
	case len(ready) > 0:
		return l.promote(ready, len(learning) > 0, swaps)
	case len(leaving) > 0 && spare > 0:
		return l.remove(leaving[0])
	}
	return len(learning)+len(leaving)+len(gone) == 0
}

// roundTime covers two syncs that are just short of a stall, and the news of them.
const roundTime = maxStanding + 2*beat

// A learnerRound gives a learner that long to sync and apply what was committed at its start. One with a slow disk trails
// by a constant time, and under load never has the last moments of the log. It would be kept as a voter, so it may become one.
type learnerRound struct {
	goal uint64 // zero before the first
	met  bool   // the one before was
}

// nextRound runs on a leader, every roundTime.
func (g *group) nextRound() {
	for _, r := range g.desc.Replicas {
		if pr, ok := g.progress(r.ID); ok && r.Learner && r.ID != g.id {
			p := g.peers.byID[r.ID]
			met := p.round.goal != 0 && pr.State == tracker.StateReplicate && min(pr.Match, p.applied) >= p.round.goal
			p.round = learnerRound{goal: g.hard.commit, met: met}
		}
	}
}

// remove takes a voter out, provided that those who stay can carry on.
func (l *Lead) remove(r Replica) bool {
	g := l.g
	rest := g.desc.without(r.Node)
	switch {
	case !g.peers.inTouch(rest, g.store.now()):
	case r.ID == g.id:
		g.yieldTo(g.successors(g.candidates()).forResigning())
	default:
		l.change(raftpb.ConfChangeRemoveNode, r, rest)
	}
	return false
}

// change proposes one change of membership. The group is then not yet settled.
func (l *Lead) change(kind raftpb.ConfChangeType, r Replica, next Descriptor) bool {
	if p := l.g.peers.byID[r.ID]; p != nil {
		p.change = entryID{term: l.g.hard.term, index: l.g.entries.last + 1}
	}
	return l.proposeChange(&raftpb.ConfChange{Type: &kind, NodeId: &r.ID, Context: codec.Encode(next.proto())})
}

func (l *Lead) proposeChange(change raftpb.ConfChangeI) bool {
	l.changeAt = l.g.entries.last + 1
	// If Raft drops it, the next call of Reshape proposes it again.
	if l.g.raft.ProposeConfChange(change) != nil {
		l.changeAt = 0
	}
	return false
}

// applyChange adopts the descriptor that a change carries, unless it was made
// from another than the present one.
func (g *group) applyChange(tx *Tx, e *raftpb.Entry) (effect, error) {
	var change interface {
		proto.Message
		raftpb.ConfChangeI
		GetContext() []byte
	} = new(raftpb.ConfChange)
	if e.GetType() == raftpb.EntryConfChangeV2 {
		change = new(raftpb.ConfChangeV2)
	}
	var desc pb.Descriptor
	if proto.Unmarshal(e.Data, change) != nil || desc.UnmarshalVT(change.GetContext()) != nil {
		return effect{}, fmt.Errorf("%w: malformed change of membership", disk.ErrCorrupt)
	}
	next := descriptorOf(&desc)
	if next.Epoch != g.epoch || next.Generation != g.desc.Generation+1 {
		return effect{}, nil
	}
	if _, ok := next.on(g.store.self); !ok {
		return effect{}, errRemoved
	}
	put(tx.Write, rowKey(g.shard, rowDescriptor), &desc)
	return effect{adopt: func() {
		g.describe(next)
		g.raft.ApplyConfChange(change)
		g.announce()
	}}, nil
}
