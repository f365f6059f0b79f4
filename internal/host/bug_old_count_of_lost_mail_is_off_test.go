//go:build openbugs

package host_test

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The ledger loses x and y, whose repeats version 11 struck off. The shop's rows would be the same had those been new mail.
func TestBugOldCountOfLostMailIsOff(t *testing.T) {
	inStory(t, func(s *story) {
		s.atVersion11.Store(true)
		s.set("a: x y")
		sender, receiver := s.copyOf(shop), s.copyOf(ledger)
		s.play("a")
		s.recover(sender)
		s.play("a")
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.upgrade()
		s.recover(receiver)
		if pieces, known := s.losses(); !known {
			t.Error("two messages are lost, and their count is unknown")
		} else if pieces != 2 {
			t.Errorf("two messages are counted as %d", pieces)
		}
	})
}
