//go:build openbugs

package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Later mail passes a loss at cluster version 11. After the upgrade, the sender
// goes back to before the lost mail, and then the receiver to before its release.
func TestBugBothEndsForgetALossFromBeforeTheUpgrade(t *testing.T) {
	inStory(t, func(s *story) {
		s.version.Store(journal.Baseline)
		s.set("a: w x y; b: z")
		sender, receiver := s.copyOf(shop), s.copyOf(ledger)
		s.play("a")
		s.recover(receiver)
		s.wantForgotten("before the upgrade", 0, 0, 3)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.play("b")
		s.want("past the gap", "z")
		s.version.Store(journal.Version)
		time.Sleep(5 * time.Second)
		s.recover(sender)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.recover(receiver)
		if listed := s.forgotten(pb.ScanQuestion_LIST)[pb.Forgotten_LOST]; listed < 4 {
			t.Errorf("the ledger lacks 4 messages, and lists %d", listed)
		}
	})
}
