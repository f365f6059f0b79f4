package host_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// withBank gives the diaries a bank, and a retention that soon passes.
func (w *world) withBank() *outside {
	w.retention = 70 * time.Second
	bank := new(outside)
	w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
	w.moveTo(w.Nodes[1])
	return bank
}

// A recovered sender takes lost turns again, when the receiver has long dropped the history of their mail.
func TestBugRecoveryRepeatsLateMail(t *testing.T) {
	t.Run("it is the same", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			w.withBank()
			many := numberedLines("m", 9)
			w.relayLines(1, many...)
			time.Sleep(2 * w.retention)
			w.relayLines(afterRecovery, many[0])
			if turns := w.position("b"); turns != len(many) {
				t.Errorf("the mail of %d turns was applied %d times", len(many), turns)
			}
		})
	})
	t.Run("it now has a sibling", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			bank := w.withBank()
			w.relayPast(w.orders(1, "x"), nil)
			time.Sleep(2 * w.retention)
			w.relayPast(w.orders(afterRecovery, "x", "x"), func(uint64) bool { return false })
			if _, keys, _ := bank.seen(); keys != 2 {
				t.Errorf("two payments have %d keys", keys)
			}
		})
	})
	t.Run("it has lost its sibling", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			w.withBank()
			w.relayPast(w.orders(1, "y", "x")[:1], nil)
			time.Sleep(2 * w.retention)
			w.relayPast(w.orders(afterRecovery, "y"), func(uint64) bool { return true })
			w.wantLines("b", "y", "did it")
		})
	})
}

// After a recovery, only an operator can tell an id's second use from its first, taken again. Each use is paid for.
func TestUsesOfAnIDThatExpiresAreSiblings(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		bank, random, asked := w.withBank(), rand.New(rand.NewPCG(1, 2)), []uint64(nil)
		for _, number := range []uint64{1, 2, afterRecovery, afterRecovery + 1} {
			use := app.Cause(nil).Then(0, "id").Use(random)
			w.relayPast(w.ordersOf(use, number, "x"), func(number uint64) bool {
				asked = append(asked, number)
				return number == afterRecovery
			})
		}
		w.wantLines("b", "x", "did it", "x", "did it", "x", "did it")
		if _, keys, _ := bank.seen(); keys != 3 || !slices.Equal(asked, []uint64{afterRecovery, afterRecovery + 1}) {
			t.Errorf("three payments have %d keys, and the operator was asked about %v", keys, asked)
		}
	})
}

// Mail that cluster version 2 saved has no cause. If its turn is lost and taken again, what comes of it must be known all the same.
func TestTurnForMailWithNoCauseIsTracedWhenTakenAgain(t *testing.T) {
	var keys []string
	t.Run("histories", func(t *testing.T) {
		var mu sync.Mutex
		for name, first := range map[string]int{"lost": 0, "again": 3} {
			t.Run(name, func(t *testing.T) {
				inWorld(t, func(t *testing.T, w *world) {
					bank := w.withBank()
					for _, line := range numberedLines("other", first) {
						w.Must(w.send("b", note{Line: line, Errand: &errand{Call: "bank", Request: "other"}}).err)
					}
					time.Sleep(time.Second)
					w.relayPast(w.ordersOf(nil, 1, "x", "x"), nil)
					mu.Lock()
					defer mu.Unlock()
					bank.mu.Lock()
					defer bank.mu.Unlock()
					keys = append(keys, bank.keys[first:]...)
				})
			})
		}
	})
	if distinct := slices.Compact(slices.Sorted(slices.Values(keys))); len(keys) != 4 || len(distinct) != 2 {
		t.Errorf("two payments, each made twice, have the keys %q", keys)
	}
}
