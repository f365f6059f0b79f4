package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A node with a slow disk returns to more busy shards than it may catch up on at once.
func TestBugSlowFollowerFetchesForEver(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		const shards = 16
		leads, slow := w.divide(shards), w.Nodes[2]
		work := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
				for i, l := range leads {
					l.Propose(append(cellKey(ident.Slice(i)), "turn"...), func(any, error) {})
				}
			}
		}
		slow.Crash()
		work(3 * time.Second)
		slow.Restart()
		slow.DelaySyncs(1400 * time.Millisecond)
		defer slow.DelaySyncs(0)
		work(25 * time.Second)
		for i := range ident.Shard(shards) {
			if lacks := statusOf(w.Nodes[0], rig.Shard+i).LastIndex - statusOf(slow, rig.Shard+i).LastIndex; lacks > 2 {
				t.Errorf("after 25 s its replica of shard %d lacks %d entries", rig.Shard+i, lacks)
			}
		}
	})
}

// Nobody waits for it, so to fall behind would do no harm until another replica failed.
func TestFollowerWithSlowSyncsKeepsUpWithMoreThanAPieceForEach(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3, StoreMemory: 256 << 20}, func(t *testing.T, w *world) {
		const perSecond = 50
		l, slow := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		slow.DelaySyncs(700 * time.Millisecond)
		defer slow.DelaySyncs(0)
		for range 20 * perSecond {
			l.Propose(append(cellKey(1), make([]byte, 30<<10)...), func(any, error) {})
			time.Sleep(time.Second / perSecond)
		}
		lacks := statusOf(w.Nodes[0], rig.Shard).LastIndex - statusOf(slow, rig.Shard).LastIndex
		if t.Log("it lacks", lacks); lacks > 5*perSecond {
			t.Error("it is over 5 s behind")
		}
	})
}
