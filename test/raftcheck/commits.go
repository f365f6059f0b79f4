package raftcheck

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/replication"
)

// commits checks Raft's Leader Completeness. Later means in a later term, not at a later time:
// late acknowledgements may let a leader commit after its successor was elected.
//
// Given [entries], a log that has an entry has all before it. So the last commit of each term stands for the rest.
type commits struct {
	verdict
	leaders map[replication.GroupID][]replication.State
	last    map[replication.GroupID][]commit
}

type commit struct{ knownIn, index, term uint64 }

func newCommits(v verdict) commits {
	return commits{v, map[replication.GroupID][]replication.State{}, map[replication.GroupID][]commit{}}
}

func (c *commits) elected(leader replication.State) {
	c.leaders[leader.GroupID] = append(c.leaders[leader.GroupID], leader)
	for _, commit := range c.last[leader.GroupID] {
		c.compare(commit, leader)
	}
}

func (c *commits) committed(s replication.State) {
	this, last := commit{s.Term, s.Commit, s.TermAt(s.Commit)}, c.last[s.GroupID]
	switch i := slices.IndexFunc(last, func(other commit) bool { return other.knownIn == s.Term }); {
	case i < 0:
		c.last[s.GroupID] = append(last, this)
	case last[i].index < this.index:
		last[i] = this
	}
	for _, leader := range c.leaders[s.GroupID] {
		c.compare(this, leader)
	}
}

func (c *commits) compare(e commit, leader replication.State) {
	if leader.Term <= e.knownIn {
		return
	}
	// What a leader has truncated it has applied, and [entries] has checked that.
	if c.Checked++; e.index > leader.Last || e.index >= leader.Truncated && leader.TermAt(e.index) != e.term {
		c.violate(leader.GroupID, "replica %d won term %d without entry %d, which was committed by term %d", leader.Replica, leader.Term, e.index, e.knownIn)
	}
}
