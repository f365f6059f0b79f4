package replication_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Whatever a restored leader does first must stop it: it would give out other entries under a term and index
// that it has used, or count acknowledgements of those. It is cut off, so nothing else can bring the news.
func TestRestoredMachineFallsSilent(t *testing.T) {
	for _, first := range []string{"posts", "hears", "is asked for entries"} {
		t.Run(first, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				a, b := w.Nodes[0], w.Nodes[1]
				a.Crash()
				a.Generation.Store(1)
				a.Restart()
				w.set(w.Prefer(a, rig.Shard), 1, []byte("before"))
				w.Isolate(a)
				time.Sleep(200 * time.Millisecond)
				synctest.Wait()
				r := a.Store.Replicas()[0]
				fetch := codec.Encode(&pb.Fetch{Shard: uint32(rig.Shard), Epoch: r.Epoch, From: 2, Term: r.Term, After: r.LastIndex - 1, Bytes: 1 << 10})
				if a.Store.Fetch(b.ID, fetch) == nil || a.Disk.Err() != nil {
					t.Fatal("the story failed: it does not lead")
				}

				a.Generation.Store(2)
				switch first {
				case "posts":
					time.Sleep(5 * time.Second)
				case "hears":
					a.Store.Receive(b.ID, codec.Encode(&pb.Message{Refused: true}))
				default:
					if a.Store.Fetch(b.ID, fetch) != nil {
						t.Error("it gave out entries")
					}
				}
				if err := a.Disk.Err(); !errors.Is(err, disk.ErrReverted) {
					t.Errorf("its disk says %v", err)
				}
			})
		})
	}
}
