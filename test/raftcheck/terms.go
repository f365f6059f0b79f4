package raftcheck

import "github.com/keelhaul/keelhaul/internal/replication"

// terms checks Raft's Election Safety, and a little more: not even the same replica may win a term again.
type terms struct {
	verdict
	winners map[term]uint64
}

type term struct {
	replication.GroupID
	number uint64
}

func newTerms(v verdict) terms { return terms{v, map[term]uint64{}} }

func (t *terms) won(s replication.State) {
	t.Checked++
	key := term{s.GroupID, s.Term}
	if first, ok := t.winners[key]; ok {
		t.violate(s.GroupID, "replica %d won term %d, which replica %d had won before", s.Replica, s.Term, first)
	}
	t.winners[key] = s.Replica
}
