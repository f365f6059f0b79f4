//go:build openbugs

package host_test

import (
	"testing"
	"time"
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
}
