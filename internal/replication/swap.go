package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A replica that moves within its zone cannot be replaced by two single changes. With both
// voting, the loss of that zone leaves two of four. With neither, the loss of another leaves one of two.
// So the group passes through joint consensus, where a quorum is a majority of the old voters and a
// majority of the new. Each of those sets has one voter in each zone.
//
// Only one voter of an odd number is swapped at a time. Any plain majority of all the voters is
// then a quorum too, so whoever counts without knowing of the swap, as the directory does, errs on the safe side.

// A Swap says that a newcomer must not vote beside a voter, but only in its place.
type Swap struct{ In, Out ident.Node }

// swapWait is for how long a leader that is being swapped out waits for the target to let it go.
const swapWait = 2 * patience

// Swapping reports whether the group is in joint consensus.
func (d Descriptor) Swapping() bool { return d.Outgoing != 0 }

// Moving reports whether a change of replicas has begun and not ended.
func (d Descriptor) Moving() bool { return d.Swapping() || len(d.Voters()) < len(d.Replicas) }

// promote gives one of the learners that are ready its vote. The leader's own
// successor comes last, so that a move hands the shard over once.
func (l *Lead) promote(ready []Replica, othersLearn bool, swaps []Swap) bool {
	d := l.g.desc
	for i, r := range ready {
		r.Learner = false
		next := d.with(r)
		at := slices.IndexFunc(swaps, func(s Swap) bool { return s.In == r.Node && d.votes(s.Out) })
		if at < 0 || len(d.Voters())%2 == 0 {
			return l.change(raftpb.ConfChangeAddNode, r, next)
		}
		out, _ := d.on(swaps[at].Out)
		if out.ID == l.g.id && (othersLearn || i < len(ready)-1) {
			continue
		}
		next.Incoming, next.Outgoing = r.ID, out.ID
		return l.proposeChange(&raftpb.ConfChangeV2{
			Transition: new(raftpb.ConfChangeTransitionJointExplicit),
			Changes: []*raftpb.ConfChangeSingle{
				{Type: new(raftpb.ConfChangeAddNode), NodeId: &r.ID},
				{Type: new(raftpb.ConfChangeRemoveNode), NodeId: &out.ID},
			},
			Context: codec.Encode(next.proto()),
		})
	}
	return false
}

// finishSwap removes the outgoing voter. There is no other way out of a swap, whatever the target is by now.
func (l *Lead) finishSwap(target []ident.Node) bool {
	g, now := l.g, l.g.store.now()
	out := g.desc.Replicas[slices.IndexFunc(g.desc.Replicas, func(r Replica) bool { return r.ID == g.desc.Outgoing })]
	rest := g.desc.without(out.Node)
	rest.Incoming, rest.Outgoing = 0, 0
	switch {
	case !g.peers.inTouch(rest, now):
	case out.ID != g.id:
		l.proposeChange(&raftpb.ConfChangeV2{Context: codec.Encode(rest.proto())})
	case !slices.Contains(target, out.Node) || l.swapSeen != 0 && now > l.swapSeen+swapWait:
		g.yieldTo(g.successors(g.candidates()).forResigning())
	case l.swapSeen == 0:
		l.swapSeen = now
	}
	return false
}
