package replication_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Messages that are not for Raft are spared its checks, so none may pass for an answer to a fetch.
func TestBugRefusalAnswersAFetch(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		leader, follower := w.Nodes[0], w.Nodes[1]
		w.Prefer(leader, rig.Shard)
		time.Sleep(time.Second)
		for _, story := range []struct {
			answer *pb.Message
			taken  bool
		}{
			{answer: &pb.Message{Type: int32(raftpb.MsgApp)}, taken: true},
			{answer: &pb.Message{Type: int32(raftpb.MsgProp), Refused: true}},
			{answer: &pb.Message{Type: int32(raftpb.MsgProp), Missing: true}},
			{answer: &pb.Message{Type: int32(raftpb.MsgProp), Recall: 1}},
		} {
			story.answer.From, story.answer.To, story.answer.Term = 1, 2, 3
			payload := codec.Encode(story.answer)
			leader.Store.Transport.HandleBulkCall(transport.KindFetch, time.Second, func(_ ident.Node, _ []byte, answer func([]byte, func())) {
				answer(payload, func() {})
			})
			if got := follower.Store.Call(leader.ID, &pb.Fetch{From: 2, Term: 3}); (got != nil) != story.taken {
				t.Errorf("of the answer %v it takes %v", story.answer, got)
			}
		}
	})
}
