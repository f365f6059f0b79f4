package replication

import (
	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// EntrySum is a hash of one entry of a replica's log, by which two replicas can find out that they are of
// two histories. It is the log's sum there, which outlasts the truncation of that entry, so two replicas that are level can always
// be compared. Before its first sum a log must still have the entry. The result is zero if it has not, or that is large or cannot be read just now.
func (s *Store) EntrySum(shard ident.Shard, epoch uint32, index uint64) uint64 {
	g := s.groups.get(shard)
	if g == nil || g.epoch != epoch {
		return 0
	}
	var e *raftpb.Entry
	g.mu.Lock()
	log := g.entries
	if sum := log.sum(index); sum != 0 {
		term, _ := log.Term(index) // it has a sum
		g.mu.Unlock()
		return max(uint64(sum)^term, 1)
	}
	if index > log.truncated() && index <= log.last {
		if _, bytes := log.piece(index); bytes <= pieceBytes {
			e = log.entry(index)
		}
	}
	g.mu.Unlock()
	if e == nil {
		return 0
	}
	if isStub(e) {
		loaded, err := log.load(index, index+1, pieceBytes)
		if err != nil || loaded[0].GetTerm() != e.GetTerm() { // it may have been truncated or replaced meanwhile
			return 0
		}
		e = loaded[0]
	}
	sum := xxhash.NewWithSeed(e.GetTerm())
	_, _ = sum.Write(e.Data)
	return sum.Sum64()
}
