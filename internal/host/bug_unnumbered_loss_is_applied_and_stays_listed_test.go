package host_test

import (
	"errors"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// loseBeforeTheUpgrade has the ledger list x as lost, and returns a copy of the shop from before it sent that.
func (s *story) loseBeforeTheUpgrade() (sender replica) {
	s.atVersion11.Store(true)
	s.set("a: x; b: y")
	sender, receiver := s.copyOf(shop), s.copyOf(ledger)
	s.play("a")
	s.recover(receiver)
	s.wantForgotten("before the upgrade", 0, 0, 1)
	return sender
}

// The shop is out of reach from the upgrade until its recovery, so it gives the loss no number.
func TestBugUnnumberedLossIsAppliedAndStaysListed(t *testing.T) {
	inStory(t, func(s *story) {
		sender := s.loseBeforeTheUpgrade()
		s.askHook.Store(new(func(*pb.ScanQuestion) error { return errors.New("no answer") }))
		s.upgrade()
		time.Sleep(time.Second)
		s.recover(sender)
		s.askHook.Store(nil)
		s.play("a")
		s.want("after the repeat", "")
		s.wantForgotten("after the repeat", 0, 1, 1)
		s.skipParked()
		s.play("b")
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after the release", "y")
		s.wantForgotten("after the release", 0, 0, 0)
	})
}
