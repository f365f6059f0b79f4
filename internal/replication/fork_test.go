package replication_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// forkedWithoutALeap gives two histories whose terms differ by less than a vouch's leap. The last node has one, and is down.
func (w *world) forkedWithoutALeap(givenUp int) {
	putBack := func(copies []*vfs.MemFS) {
		w.want = map[string]string{string(cellKey(0)): "in the copies"}
		w.each((*rig.Node).Crash)
		for i, files := range copies {
			w.Nodes[i].FS = files
			w.Nodes[i].RebootVouched()
		}
	}
	older, newer := w.copyAll(), w.copyAll()
	putBack(newer)
	w.write(givenUp, 100, "given up")
	putBack(older[:2])
	w.write(5, 1, "since")
}

// The follower and its leader used to send each other the same append and the same rejection for ever.
func TestBugForkedLogIsAcknowledged(t *testing.T) {
	for _, givenUp := range []int{1, 5, 50} {
		t.Run(fmt.Sprint(givenUp), func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				w.forkedWithoutALeap(givenUp)
				w.Nodes[2].Restart()
				w.givesWay(w.Nodes[2], w.Nodes[:2]...)
			})
		})
	}
}

// The forked replica has committed further than the leader's log goes. Its acknowledgement of that is no copy of a new entry.
func TestForkedLogCommitsNothing(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		w.forkedWithoutALeap(50)
		l := w.Prefer(w.Nodes[0], rig.Shard)
		w.Nodes[1].Crash()
		committed := make(chan error, 1)
		l.Propose(append(cellKey(9), "on one disk"...), func(_ any, err error) { committed <- err })
		w.Nodes[2].Restart()
		if err := <-committed; err == nil {
			t.Error("an entry is committed that only the leader has")
		}
	})
}
