package replication_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/limits"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

func TestOversizedCommandIsRefusedAndTheShardGoesOn(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		_, l := w.Leader(rig.Shard)
		outcomes := make(chan error, 1)
		l.Propose(append(cellKey(1), make([]byte, limits.Frame)...), func(_ any, err error) { outcomes <- err })
		if !l.Over() {
			t.Fatal("a command could commit after one that did not")
		}
		if err := <-outcomes; !errors.Is(err, replication.ErrTooLarge) {
			t.Errorf("got %v", err)
		}
		_, l = w.Leader(rig.Shard)
		w.set(l, 2, []byte("after"))
		w.converge(w.Nodes...)
	})
}

func TestLargestCommandIsReplicatedAndCopied(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 2}, func(t *testing.T, w *world) {
		_, l := w.Leader(rig.Shard)
		w.set(l, 1, make([]byte, limits.Entry-16))
		w.reshape(w.Nodes...)
		w.converge(w.Nodes...)
	})
}

func TestBarrierPassesThoughTheOnlyOtherVoterLeavesUnderIt(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 2, Replicas: 2}, func(t *testing.T, w *world) {
		stays := w.Nodes[0]
		l := w.Prefer(stays, rig.Shard)
		w.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond})
		time.Sleep(time.Second)
		l.Reshape(rig.IDs(stays))
		time.Sleep(15 * time.Millisecond) // the change will commit before the barrier is answered
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		w.Must(l.Barrier(ctx))
		if voters := l.Descriptor().Voters(); len(voters) != 1 {
			t.Errorf("the voters are still %v", voters)
		}
	})
}
