package replication_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// An earlier version could elect a leader twice in one term, and so leave a replica with
// another entry under the same term and index. Raft cannot see that. The audit must.
func TestAuditFindsALogThatHasForked(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
				leader, forked := w.Nodes[0], w.Nodes[2]
				l := w.Prefer(leader, rig.Shard)
				time.Sleep(time.Second)
				at := statusOf(leader, rig.Shard)
				dead := codec.Encode(&pb.Command{Kind: &pb.Command_Machine{Machine: append(cellKey(1), "dead branch"...)}})
				forked.Store.Receive(leader.ID, codec.Encode(&pb.Message{
					Shard: uint32(rig.Shard), Type: int32(raftpb.MsgApp), From: 1, To: 3, Term: at.Term, Index: at.LastIndex, LogTerm: at.LastTerm,
					Entries: []*pb.Entry{{Term: at.Term, Index: at.LastIndex + 1, Data: dead}},
					Syncs:   leader.Disk.Syncs(), Moment: leader.Store.PeerSeqWith(forked.ID),
				}))
				w.set(l, 1, []byte("acknowledged"))

				time.Sleep(13 * time.Second) // one check, for a node that leads one small shard
				for _, n := range w.Nodes {
					if err := n.Disk.Err(); errors.Is(err, disk.ErrCorrupt) != (n == forked) {
						t.Errorf("%s says of its disk: %v", n.IP, err)
					}
				}
			})
		})
	}
}
