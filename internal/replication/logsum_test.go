package replication_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// forkApart has a copy of the first node run with the third, and then its original with the second. Each pair writes
// a value of its own, and then so many that are the same for both. It leaves all three stopped.
func (w *world) forkApart(byOriginals, byCopies, bytes int) (original, copied *rig.Node) {
	a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
	w.set(w.Prefer(a, rig.Shard), 0, []byte("before"))
	time.Sleep(time.Second)
	w.each((*rig.Node).Crash)
	live := func(follower *rig.Node, value string, writes int) {
		a.Restart()
		follower.Restart()
		lead := w.Prefer(a, rig.Shard)
		w.set(lead, 0, []byte(value))
		for range writes {
			w.set(lead, 1, make([]byte, bytes))
		}
		time.Sleep(time.Second)
		a.Crash()
		follower.Crash()
	}
	disk := copyOfDisk(a)
	live(c, "staging", byCopies)
	a.FS = disk
	live(b, "real", byOriginals)
	return b, c
}

func TestForkedLogsWaitForAMajority(t *testing.T) {
	forksWaitForAMajority(t, three, 1, map[string][2]int{"equally long": {20, 20}, "the copy's is longer": {0, 100}, "the original's is longer": {100, 0}})
}

// Each fork is the number of writes, of that size, by the copies and by the originals.
func forksWaitForAMajority(t *testing.T, config rig.Config, size int, forks map[string][2]int) {
	unstamp := func(w *replicationpb.Message) { w.StampSyncs, w.StampTime = 0, 0 }
	for name, writes := range forks {
		t.Run(name, func(t *testing.T) {
			inWorld(t, censored(config, unstamp), func(t *testing.T, w *world) {
				a := w.Nodes[0]
				b, c := w.forkApart(writes[0], writes[1], size)
				a.Restart()
				rows := w.rows(a)
				w.sync(a, 300) // or the copy's mark of it would convict it
				a.Crash()

				b.Restart()
				c.Restart()
				time.Sleep(20 * time.Second)
				for _, n := range []*rig.Node{b, c} {
					if n.Lead(rig.Shard) != nil || n.Disk.Err() != nil {
						t.Fatalf("one against one, a replica leads or has lost its disk: %v", n.Disk.Err())
					}
				}

				a.Restart()
				time.Sleep(15 * time.Second)
				if a.Lead(rig.Shard) == nil && b.Lead(rig.Shard) == nil || !maps.Equal(w.rows(a), rows) || !maps.Equal(w.rows(b), rows) {
					t.Error("the originals do not go on with their own rows")
				}
				if !errors.Is(c.Disk.Err(), disk.ErrGivenUp) {
					t.Errorf("the copy's disk is not set aside: %v", c.Disk.Err())
				}
			})
		})
	}
}
