package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

func TestRecalledTermGetsNoSecondVote(t *testing.T) {
	r := rejoin{recalled: &pb.Recalled{Spent: 5, LastTerm: 4, LastIndex: 10}}
	for _, c := range []struct {
		term, logTerm, index uint64
		want                 bool
	}{{5, 4, 10, false}, {6, 4, 10, true}, {6, 4, 9, false}, {6, 3, 99, false}, {6, 5, 2, true}} {
		request := &pb.Message{Type: int32(raftpb.MsgVote), Term: c.term, LogTerm: c.logTerm, Index: c.index}
		if got := r.heeds(request, 0, entryID{}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
