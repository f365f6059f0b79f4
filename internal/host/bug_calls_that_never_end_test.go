package host_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/rig"
)

func TestBugLongestTimeoutNeverEndsACall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{Timeout: math.MaxInt64}, func(context.Context, int) error {
			time.Sleep(20 * time.Millisecond)
			return nil
		})}
		w.moveTo(w.Nodes[1])
		w.run("a", "call", errand{Call: "bank", Request: "it"})
		time.Sleep(time.Minute)
		w.wantLines("a", "call", "did it")
	})
}

// The shard takes no turn, and no host keeps it for as long as the call's next attempt is away.
func TestBugFailoversPostponeACall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var bank outside
		const failures = 12 // after which attempts are 5 to 10 s apart
		w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, func(_ context.Context, attempt int) error {
			if attempt <= failures {
				return errors.New("down")
			}
			return nil
		})}
		w.moveTo(w.Nodes[1])
		w.run("a", "call", errand{Call: "bank", Request: "it"})
		for attempts := 0; attempts < failures; attempts, _, _ = bank.seen() {
			time.Sleep(100 * time.Millisecond)
		}
		for i := range 6 {
			time.Sleep(3 * time.Second)
			w.moveAgain(w.Nodes[(i+2)%3])
		}
		w.wantLines("a", "call", "did it")
	})
}

// moveAgain is moveTo for a node that may have been the host before.
func (w *world) moveAgain(n *rig.Node) {
	n.Crash()
	n.Restart()
	w.moveTo(n)
}
