package replication_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A compaction holds a block of each flush that it merges, and a block is as large as its row. So a follower
// whose compaction is slow must not let large rows pile up. It holds up nobody else, and catches up afterwards.
func TestBugCompactionDebtOutgrowsMemory(t *testing.T) {
	const memory, size, writes = 4 << 20, 2 << 20, 40
	inBothStores(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Memory = memory }}, func(t *testing.T, w *world) {
		l, slow := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		slow.DelayCompactions(time.Second)
		source, value, deepest := rand.NewChaCha8([32]byte{}), make([]byte, size), 0
		for range writes {
			_, _ = source.Read(value)
			began := time.Now()
			if w.set(l, 0, value); time.Since(began) > time.Second {
				t.Fatalf("a commit took %v", time.Since(began))
			}
			time.Sleep(20 * time.Millisecond)
			deepest = max(deepest, slow.Disk.Debt())
		}
		t.Logf("the debt reached %d", deepest)
		if deepest == 0 || deepest > memory/size+4 { // some flushes are on their way
			t.Errorf("compaction fell %d flushes behind", deepest)
		}
		slow.DelayCompactions(0)
		w.converge(slow)
	})
}

const largeEntry = 3 << 20

// stallFetches has some followers ask for a large entry, and stop before they have it. The rest ask later.
func (w *world) stallFetches(stalled int) (committed <-chan error) {
	leader := w.Nodes[0]
	l := w.Prefer(leader, rig.Shard)
	for i, n := range w.Nodes[1:] {
		delay := 10 * time.Millisecond
		if i >= stalled {
			delay *= 4
		}
		w.Net.Degrade([]string{leader.IP}, []string{n.IP}, memnet.Conditions{Delay: delay})
	}
	w.set(l, 0, make([]byte, largeEntry)) // so that all are connected
	time.Sleep(5 * time.Second)
	done := make(chan error, 1)
	l.Propose(append(cellKey(1), make([]byte, largeEntry)...), func(_ any, err error) { done <- err })
	time.Sleep(30 * time.Millisecond)
	for _, n := range w.Nodes[1 : 1+stalled] {
		w.Net.Freeze(n.IP)
		w.t.Cleanup(func() { w.Net.Thaw(n.IP) })
	}
	return done
}

var seven = rig.Config{Nodes: 7, Replicas: 7, Tune: func(c *replication.Config) { c.Memory = 16 << 20 }}

// A leader's copy of an answer stays in its memory until the follower has taken it.
func TestBugFetchAnswersOutgrowMemory(t *testing.T) {
	inWorld(t, seven, func(t *testing.T, w *world) {
		w.stallFetches(6)
		time.Sleep(time.Second)
		sent := w.Nodes[0].Metric("keelhaul_transport_sent_bytes_total")
		if held := int(sent/largeEntry) - 6; held == 0 || held > 3 { // all six have had the first entry
			t.Errorf("the leader holds %d answers of %d MiB", held, largeEntry>>20)
		}
	})
}

func TestFollowersThatStopDoNotKeepTheRoomForAnswers(t *testing.T) {
	inWorld(t, seven, func(t *testing.T, w *world) {
		committed := w.stallFetches(2)
		began := time.Now()
		if w.Must(<-committed); time.Since(began) > 3*time.Second {
			t.Errorf("beside two that stopped, a commit took %v", time.Since(began))
		}
	})
}

func TestTheRoomForAnswersIsTakenBackFromFollowersThatStop(t *testing.T) {
	inWorld(t, seven, func(t *testing.T, w *world) {
		committed := w.stallFetches(3)
		select {
		case err := <-committed:
			w.Must(err)
		case <-time.After(13 * time.Second):
			t.Error("three that stopped keep the other four from a commit")
		}
	})
}
