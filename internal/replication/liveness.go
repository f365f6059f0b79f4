package replication

import (
	"maps"
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A leader is judged by its node. While a node sends this one entries, the transport watches it, and when it falls
// silent all its shards are given up together, busy or not. An idle node costs no probes, and is missed by its beats.
//
// A mistake by one follower costs nothing, since the other refuses its pre-vote. One by both costs an election.

// A node is busy once its entries have come in busyTicks of the last 16 ticks.
const busyTicks = 3

// busyPeers is when each node has lately sent entries.
type busyPeers map[ident.Node]activity

type activity struct {
	last  tick
	ticks uint16 // a bit for each, from the last backwards
}

func (b busyPeers) note(n ident.Node, now tick) {
	if a := b[n]; n != 0 && a.last != now {
		b[n] = activity{now, a.ticks<<(now-a.last) | 1}
	}
}

// each calls f for the nodes that are busy, and have sent entries in this tick.
func (b busyPeers) each(now tick, f func(ident.Node)) {
	maps.DeleteFunc(b, func(_ ident.Node, a activity) bool { return now-a.last >= 16 })
	for _, n := range slices.Sorted(maps.Keys(b)) {
		if a := b[n]; a.last == now && bits.OnesCount16(a.ticks) >= busyTicks {
			f(n)
		}
	}
}

// feeder runs at each tick. It is the leader's node, if this follower's log has grown since the last.
func (g *group) feeder() (n ident.Node) {
	if g.role == raft.StateFollower && g.leader != raft.None && g.entries.last > g.lastSeen {
		n = g.peers.byID[g.leader].node
	}
	g.lastSeen = g.entries.last
	return n
}

// replaceSilent begins the elections for a node's shards, without waiting for the next tick.
func (s *Store) replaceSilent(n ident.Node) {
	for _, g := range s.groups.all() {
		g.do(func() {
			now := s.now()
			follows := g.role == raft.StateFollower && g.leader != raft.None && g.peers.byID[g.leader].node == n
			if follows && g.leaderNews(now).doubtful() {
				g.forgetLeader()
				g.campaign(now)
			}
		})
	}
}
