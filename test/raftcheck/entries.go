package raftcheck

import (
	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/replication"
)

// entries checks Raft's Log Matching and State Machine Safety. Entries of equal term and index must
// also follow entries of equal term, so by induction the two logs are equal up to there.
type entries struct {
	verdict
	logged  map[entryID]logged
	decided map[place]content // by the first replica to apply it
}

type place struct {
	replication.GroupID
	index uint64
}

type entryID struct {
	place
	term uint64
}

type content struct {
	term, sum uint64
	kind      raftpb.EntryType
}

type logged struct {
	content
	termBefore uint64
}

func newEntries(v verdict) entries { return entries{v, map[entryID]logged{}, map[place]content{}} }

func contentOf(e *raftpb.Entry) content {
	return content{e.GetTerm(), xxhash.Sum64(e.Data), e.GetType()}
}

func (c *entries) appended(s replication.State, e *raftpb.Entry) {
	c.Checked++
	id, this := entryID{place{s.GroupID, e.GetIndex()}, e.GetTerm()}, logged{contentOf(e), s.TermAt(e.GetIndex() - 1)}
	if first, ok := c.logged[id]; !ok {
		c.logged[id] = this
	} else if first != this {
		c.violate(s.GroupID, "replica %d has another entry %d of term %d than was logged before", s.Replica, id.index, id.term)
	}
}

func (c *entries) applied(group replication.GroupID, e *raftpb.Entry) {
	at, this := place{group, e.GetIndex()}, contentOf(e)
	if first, ok := c.decided[at]; !ok {
		c.decided[at] = this
	} else if first != this {
		c.violate(group, "two different entries were applied at %d, of terms %d and %d", at.index, first.term, this.term)
	}
}
