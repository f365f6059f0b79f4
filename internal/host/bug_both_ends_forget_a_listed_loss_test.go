//go:build openbugs

package host_test

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestBugBothEndsForgetAListedLoss(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x")
		sender, receiver := s.copyOf(shop), s.copyOf(ledger)
		s.play("a")
		for _, survivor := range []replica{receiver, sender} {
			s.recover(survivor)
			s.forgotten(pb.ScanQuestion_RELEASE)
		}
		s.recover(receiver)
		s.wantForgotten("with the release lost", 0, 0, 1)
	})
}
