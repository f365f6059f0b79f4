//go:build openbugs

package host_test

import (
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Cluster version 3 gave a message with ForgetID a cause that was random and nothing else. A recovery
// loses such a turn, it is taken again, and its mail cannot be traced to what came before.
func TestBugRecoveryRepeatsUntracedMail(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.relayLines(1, "~lost")
		w.relayLines(afterRecovery, "~again")
		if turns := w.position("b"); turns != 1 {
			t.Errorf("the mail of 1 turns was applied %d times", turns)
		}
	})
}

// This is [TestBugLateAnswerHidesKeptMail] with the stubs of version 4, which do not say that they were no answer's.
func TestBugLateAnswerHidesKeptMailOfVersion4(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.version = 4
		lost := func(first uint64) []*pb.Mail { return w.orders(first, "y") }
		kept := func(first uint64) []*pb.Mail { return w.orders(first, "y", "x") }
		w.keepAnswersBefore(lost, kept, 1)
		if n := strings.Count(w.ordersDone(), "y"); n != 1 {
			t.Errorf("one order was carried out %d times", n)
		}
	})
}
