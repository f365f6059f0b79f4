package replication

import "go.etcd.io/raft/v3/raftpb"

// Two nodes that share shards each lead some, so four packets would pass between
// them at every beat: two of heartbeats, and two of answers. But the leader of a group
// in which nothing happens is in no hurry for its answer, and says so. The follower
// then keeps it for its own next beat, and two packets do the work of four.
//
// To Raft that is a slow network. Heartbeats leave as ever, so a follower misses a
// leader no later. And answers still come once a beat, so a leader misses none either.

// heartbeatCoalescer is a follower's part in that.
type heartbeatCoalescer struct {
	mayKeepBack bool // from a heartbeat that says so, until its answer is due
	keptBack    *raftpb.Message
	keptAt      tick
}

// unhurried reports whether the answer to a heartbeat could tell a leader nothing
// but that the follower is still there, and nobody waits to learn even that.
func (g *group) unhurried(heartbeat *raftpb.Message, to *peer) bool {
	last := g.entries.last
	return g.commits[1] == last && to.applied == last && len(heartbeat.Context) == 0 &&
		g.lead != nil && g.peers.byID[heartbeat.GetTo()].responsive(g.store.now())
}

// keepsBack reports whether a message is an answer that has been put by for [group.answerLate].
// Whether it waits or not, it replaces the answer before.
func (c *heartbeatCoalescer) keepsBack(m *raftpb.Message, now tick) bool {
	if m.GetType() != raftpb.MsgHeartbeatResp {
		return false
	}
	if c.mayKeepBack {
		c.keptBack, c.keptAt = m, now
	} else if m != c.keptBack {
		c.keptBack = nil
	}
	return c.mayKeepBack
}

// answerLate runs at each of this node's beats. If the leader's beats fall at about
// the same time, one may come just before ours and the next just after. So an answer
// that was that fresh is given twice, and none is skipped.
func (g *group) answerLate(now tick) {
	if g.keptBack != nil && now-g.keptAt <= beat+2 {
		g.mayKeepBack = false
		g.send(g.keptBack)
	}
}
