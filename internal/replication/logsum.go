package replication

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Raft takes two logs to be the same up to an entry of equal index and term. A copy of a machine that has run
// elsewhere breaks that, for it uses its original's terms. So an append and its acknowledgement also name the
// log's sum at their entry: a hash of all entries so far. A replica takes no append, and a leader counts no
// acknowledgement, whose sum is not its own.
//
// That does not say which log is the copy's. One that has committed an entry in its term has a majority, and
// the other's disk is set aside. Until then both are kept, and the shard waits.
//
// Invariant: a sum is a function of the entries alone, so sound replicas cannot differ in it. The applied
// and the truncated mark carry it, and with them snapshots and both halves of a split.

// A logSum is zero until the first command that is marked as summed. Earlier releases kept none, and
// each replica has truncated its log at another place, so that is the first entry that all are sure to see.
type logSum uint64

// then is the sum once e is appended.
func (s logSum) then(e *raftpb.Entry) logSum {
	if s == 0 {
		var c pb.Command
		if e.GetType() != raftpb.EntryNormal || c.UnmarshalVTUnsafe(e.Data) != nil || !c.Summed {
			return 0
		}
	}
	var link [16]byte
	binary.LittleEndian.PutUint64(link[:], uint64(s))
	binary.LittleEndian.PutUint64(link[8:], xxhash.Sum64(e.Data))
	return logSum(max(xxhash.Sum64(link[:]), 1))
}

// sum is zero for an entry that the log has not.
func (l *raftLog) sum(index uint64) logSum {
	if index < l.truncated() || index > l.last {
		return 0
	}
	return l.sums[index-l.truncated()]
}

// contradicts reports whether the log has an entry of that index and term, with another sum.
func (l *raftLog) contradicts(id entryID, sum logSum) bool {
	term, _ := l.Term(id.index)
	own := l.sum(id.index)
	return term == id.term && own != 0 && sum != 0 && own != sum
}

// forksFrom compares an append with the log as far as the two overlap, since Raft would skip those entries.
func (l *raftLog) forksFrom(w *pb.Message) bool {
	id, sum := entryID{w.Index, w.LogTerm}, logSum(w.LogSum)
	for _, e := range w.Entries {
		if term, _ := l.Term(e.Index); term != e.Term && e.Index > l.truncated() {
			break
		}
		id, sum = entryID{e.Index, e.Term}, sum.then(raftEntry(e))
	}
	return l.contradicts(id, sum)
}

// shunFor is how long a replica neither follows nor elects a peer whose log has forked from its
// own. Such a leader can commit nothing with it, and would keep out one that could.
const shunFor = 20 * beat

var errForkedLog = fmt.Errorf("%w, or its log has forked from a majority's in some other way", disk.ErrGivenUp)

// refusesFork reports whether Raft must not see a message, since its sender's log has forked from this replica's.
func (g *group) refusesFork(p *peer, w *pb.Message, now tick) bool {
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote:
		return now < p.shunnedUntil && !w.Overrules
	case raftpb.MsgApp:
		if w.Term < g.hard.term || !g.entries.forksFrom(w) {
			return false
		}
		g.meetFork(p, w.Overrules, now)
		return true
	}
	return false
}

// meetFork gives way to a leader with a forked log if that has a majority, and otherwise shuns it.
func (g *group) meetFork(leader *peer, overrules bool, now tick) {
	if overrules {
		g.fail(errForkedLog)
	} else if now >= leader.shunnedUntil {
		g.log.Error("this replica and its leader have different entries at the same places, since one is a copy that has run elsewhere; stop the copy", "leader", leader.node)
	}
	leader.shunnedUntil = now + shunFor
}

// overrules reports whether a majority has this leader's log.
func (g *group) overrules() bool {
	committed, _ := g.entries.Term(g.hard.commit) // it is in the log
	return committed == g.hard.term
}
