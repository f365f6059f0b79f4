package replication

import "time"

// A node that is kept waiting for its processors reads and answers late, just as if its links
// were bad. But moving its shards would only move the load, and throw away the turns under way.
// So a node tells its peers when it is starved, and lateness with a starved node at either end is
// not blamed on the link: nobody limps for it, followers wait longer, and no shard is handed to it.

const (
	// A tick is late if it, or the admission queue's round, has been waited for this long. A few such
	// waits on a heartbeat's way there and back make [lateAfter].
	starvedAfter = tickEvery / 2
	// leniency multiplies a follower's patience. A starved leader may also be dead or cut
	// off, and must then still be replaced well within the 15 s.
	leniency = 3
)

// watchStarvation runs at each tick, which was due then. One late tick is only a pause.
func (s *Store) watchStarvation(score *lateness, due time.Time) {
	score.note(max(time.Since(due), s.Queue.Delay()) > starvedAfter)
	s.starved.Store(*score > latePenalty)
}

// allowance is how many times the usual wait a peer is given.
func (g *group) allowance(p *peer) tick {
	if p.starved || g.store.starved.Load() {
		return leniency
	}
	return 1
}
