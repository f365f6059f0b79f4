//go:build openbugs

package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// A recovered sender takes lost turns again, and their mail cannot be traced to what came before.
func TestBugRecoveryRepeatsUntracedMail(t *testing.T) {
	many := numberedLines("m", 9)
	for name, c := range map[string]struct {
		lost  []string
		pause time.Duration
		again string
	}{
		"its message has ForgetID": {[]string{"~lost"}, 0, "~again"},
		"its stubs have expired":   {many, 2 * time.Hour, many[0]},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.relayLines(1, c.lost...)
				time.Sleep(c.pause)
				w.relayLines(afterRecovery, c.again)
				if turns := w.position("b"); turns != len(c.lost) {
					t.Errorf("the mail of %d turns was applied %d times", len(c.lost), turns)
				}
			})
		})
	}
	t.Run("its stubs have expired, and it now has a sibling", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			var bank outside
			w.providers = []actor.Provider{bank.provide("bank", actor.Limits{}, succeed)}
			w.moveTo(w.Nodes[1])
			w.relayPast(w.orders(1, "x"), nil)
			time.Sleep(2 * time.Hour)
			w.relayPast(w.orders(afterRecovery, "x", "x"), func(uint64) bool { return false })
			if _, keys, _ := bank.seen(); keys != 2 {
				t.Errorf("two payments have %d keys", keys)
			}
		})
	})
}
