package replication

import (
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The log must agree with a plain slice, whatever is in memory and what on disk.
func TestLogAgainstAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		db, closer, err := disk.NewMemoryStore()
		if err != nil {
			t.Fatal(err)
		}
		defer closer.Close()
		var (
			g         = &group{shard: 7}
			truncated = &pb.Mark{Index: 1, Term: 1}
			terms     = []uint64{0, 1} // by index
			term      = uint64(1)
			l         *raftLog
		)
		reopen := func(t *rapid.T) {
			if l, err = openLog(db, g.shard, truncated, new(atomic.Int64)); err != nil {
				t.Fatal(err)
			}
		}
		commit := func(w write) {
			b := db.NewBatch()
			w.stage(b)
			if err := b.Commit(); err != nil {
				t.Fatal(err)
			}
		}
		index := func(t *rapid.T) uint64 { return rapid.Uint64Range(truncated.Index, l.last).Draw(t, "index") }
		reopen(t)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "new leader") {
					term++
					terms = terms[:index(t)+1]
				}
				w := write{g: g, oldLast: l.last}
				for range rapid.IntRange(1, 4).Draw(t, "entries") {
					w.entries = append(w.entries, &raftpb.Entry{Index: new(uint64(len(terms))), Term: new(term)})
					terms = append(terms, term)
				}
				l.append(w.entries)
				commit(w)
				l.unstored = 0
			},
			"truncate": func(t *rapid.T) {
				last := l.truncate(index(t))
				truncated = &pb.Mark{Index: last.index, Term: last.term}
				commit(write{g: g, truncate: truncated})
			},
			"evict":  func(t *rapid.T) { l.evict(index(t)) },
			"reopen": reopen,
			"": func(t *rapid.T) {
				entries, err := l.Entries(truncated.Index+1, l.last+1, 1<<20)
				if err != nil || l.last != uint64(len(terms)-1) || uint64(len(entries)) != l.last-truncated.Index {
					t.Fatalf("%d entries up to %d, %v; want terms %v", len(entries), l.last, err, terms)
				}
				for i := truncated.Index; i <= l.last; i++ {
					if got, _ := l.Term(i); got != terms[i] || i > truncated.Index && entries[i-truncated.Index-1].GetTerm() != got {
						t.Fatalf("entry %d has term %d, want %d", i, got, terms[i])
					}
				}
			},
		})
	})
}
