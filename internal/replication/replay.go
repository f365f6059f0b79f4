package replication

import "go.etcd.io/raft/v3/raftpb"

// When a long cut heals, thousands of replicas have minutes of log to replay, on the
// very nodes whose own shards have minutes of messages waiting. The messages are
// urgent. The replay is not: its group has done without that replica all along. So each
// leader puts it off by a random part of the absence, which spreads the work as well.
const (
	// A replica that was away for less than longAbsence, or missed no more entries than
	// littleMissed, catches up at once. That is very few, since it is thousands of
	// shards together that make the work.
	longAbsence  = tick(300)
	littleMissed = 64
	// Others wait for up to one part in waitShare of the rest, and longestWait at most.
	// They wait a third of that at least, which leaves the messages their 15 s.
	waitShare   = 6
	longestWait = tick(450)
	// The end of the longest wait is left for the replay itself, and for the news of it.
	replayTime = tick(40)
)

// welcome runs at every word from a peer, before that is noted.
func (g *group) welcome(p *peer, now tick) {
	// A leader knows nothing of the time before it led, since followers do not talk.
	if most := min((now-max(p.heard, g.roleSince)-longAbsence)/waitShare, longestWait); most > 0 && p.heard != 0 {
		p.replayAt = now + min(most-tick(g.store.Env.Rand.IntN(int(most)*2/3+1)), longestWait-replayTime)
	}
}

// putsOff reports whether an append is to be withheld. Raft sends it again at every
// beat, so the wait ends as soon as the group needs the replica.
func (g *group) putsOff(m *raftpb.Message, to *peer) bool {
	now := g.store.now()
	return now < to.replayAt && m.GetIndex()+littleMissed < g.hard.commit && !g.handingOver() && !g.copying() &&
		g.desc.hasQuorum(func(id uint64) bool { return id == g.id || g.dependable(id, now) })
}

// dependable reports whether a replica answers, is not being put off, and is not about to stop.
func (g *group) dependable(id uint64, now tick) bool {
	p := g.peers[id]
	return g.responsive(id, now) && now >= p.replayAt && g.store.Advisor.Willing(p.node)
}
