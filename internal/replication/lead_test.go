package replication_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/limits"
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

// The Advisor goes on calling the node fit, as it seems to do while the ticker is late.
func TestNothingIsBegunOrAcknowledgedOnceTheLeaseHasEnded(t *testing.T) {
	const oneWay = 10 * time.Millisecond
	requests := map[string]func(context.Context, *replication.Lead) error{
		"a command": func(ctx context.Context, l *replication.Lead) error {
			_, err := l.Commit(ctx, cellKey(1))
			return err
		},
		"a barrier": func(ctx context.Context, l *replication.Lead) error { return l.Barrier(ctx) },
	}
	for name, request := range requests {
		for when, left := range map[string]time.Duration{"afterwards": 0, "under way": oneWay} {
			t.Run(name+" "+when, func(t *testing.T) {
				var lapsed atomic.Bool
				config := three
				config.Tune = func(c *replication.Config) { c.Leased = func() bool { return !lapsed.Load() } }
				inWorld(t, config, func(t *testing.T, w *world) {
					n := w.Nodes[0]
					l := w.Prefer(n, rig.Shard)
					w.Net.SetConditions(memnet.Conditions{Delay: oneWay})
					time.Sleep(time.Second)
					logged := n.Store.Replicas()[0].LastIndex

					if lapsed.Store(left == 0); left > 0 {
						time.AfterFunc(left, func() { lapsed.Store(true) })
					}
					if err := request(t.Context(), l); !errors.Is(err, replication.ErrLeadOver) {
						t.Errorf("got %v", err)
					}
					if left == 0 && n.Store.Replicas()[0].LastIndex != logged {
						t.Error("it is in the log")
					}
					lapsed.Store(false)
					w.set(w.Prefer(n, rig.Shard), 2, []byte("after"))
				})
			})
		}
	}
}

// After a pause the lease may be back before the group looks. Its host would count the pause as time served.
func TestNoLeadOutlastsALapseOfTheLease(t *testing.T) {
	var spell atomic.Uint64
	config := three
	config.Tune = func(c *replication.Config) { c.LeaseSpell = spell.Load }
	inWorld(t, config, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		w.set(l, 1, []byte("before"))
		spell.Add(1)
		if _, err := l.Commit(t.Context(), cellKey(1)); !errors.Is(err, replication.ErrLeadOver) {
			t.Errorf("got %v", err)
		}
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 2, []byte("after"))
	})
}
