package replication

import "go.etcd.io/raft/v3"

// A forced recovery starts a new group, and leaves replicas of the old one on other nodes. If
// the voters that it gave up were only hung, those could still elect a leader, and all that it
// acknowledged would be thrown away. So a replica stops as soon as its node knows that it is
// obsolete. It keeps its rows, and is replaced, recovered or dropped like any other.

// StopObsolete stops the replicas that fail the test, and any such that is opened later.
// Call it again whenever the test may answer otherwise. The test must not block.
func (s *Store) StopObsolete(obsolete func(Descriptor) bool) {
	s.obsolete.Store(&obsolete)
	for _, g := range s.groups.all() {
		g.stopIfObsolete()
	}
}

func (s *Store) isObsolete(d Descriptor) bool {
	test := s.obsolete.Load()
	return test != nil && (*test)(d)
}

func (g *group) stopIfObsolete() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.stopped && g.store.isObsolete(g.desc) {
		g.halt()
		g.role, g.leader = raft.StateFollower, raft.None
	}
}
