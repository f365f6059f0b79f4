package replication_test

// A follower's window counts the bytes of entries, and a small turn on a large state is a tiny entry that is dear to
// apply. So a node that is back soon has the whole log and counts as caught up (doubt.go, farBehind), with thousands of
// turns still to apply. If the leader dies then, it campaigns first however much it has to replay (election.go, campaign),
// and the shard waits for all of that, while the replica that has applied everything stands by.

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// largeStateCells takes as long for a command as a disk of 100 MB/s does for a state of 1 MB.
type largeStateCells struct{ cells }

func (c largeStateCells) Apply(tx *replication.Tx, command []byte) (any, error) {
	time.Sleep(10 * time.Millisecond)
	return c.cells.Apply(tx, command)
}

func TestBugSuccessorReplaysBacklog(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Actors = largeStateCells{} }}
	inWorld(t, config, func(t *testing.T, w *world) {
		returner, leader, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		returner.Crash()
		for i := range 3000 { // a minute of turns, each about as large in the log as a real one
			w.set(l, ident.Slice(1+i%4), make([]byte, 120))
			time.Sleep(10 * time.Millisecond)
		}

		returner.Restart()
		returner.Store.Doubt()
		for began := time.Now(); !returner.Store.CaughtUp(); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 10*time.Minute {
				t.Fatal("it never caught up")
			}
		}
		r := returner.Store.Replicas()[0]

		leader.Crash()
		began := time.Now()
		for returner.Lead(rig.Shard) == nil && other.Lead(rig.Shard) == nil && time.Since(began) < 10*time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("a node said that it had caught up, with %d entries to apply; when the leader died, the shard had none for %v", r.LastIndex-r.Applied, took)
		}
	})
}

// A leader can die while a replica has much to apply.
func TestLeaderWithABacklogHandsOver(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Actors = largeStateCells{} }}
	inWorld(t, config, func(t *testing.T, w *world) {
		returner, leader, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		returner.Crash()
		for i := range 3000 {
			w.set(l, ident.Slice(1+i%4), make([]byte, 120))
		}
		returner.Restart()
		w.Await("the whole log", func() bool { return returner.Store.Replicas()[0].LastIndex == leader.Store.Replicas()[0].LastIndex })
		if time.Sleep(2 * time.Second); returner.Store.CaughtUp() {
			t.Error("it has caught up, with most of its log still to apply")
		}

		leader.Crash()
		began := time.Now()
		for returner.Lead(rig.Shard) == nil && other.Lead(rig.Shard) == nil && time.Since(began) < time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began); took > 2500*time.Millisecond { // a leader that applies late hands over too, but only after 3 s
			t.Errorf("the shard had no leader for %v", took)
		}
	})
}
