package replication_test

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/limits"
	"github.com/keelhaul/keelhaul/internal/replication"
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
