package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Mail is parked behind a gap, and pays once a release lets it through. A recovery goes back to when it was parked.
// Its retry then calls under another key, which the operator cannot know.
func TestCallOfRevivedMailDoesNotLeaveUnderAnotherKey(t *testing.T) {
	inStory(t, func(s *story) {
		held := s.holdCalls()
		s.set("a: lost; c: later>tick; tick: y; y: pay")
		beforeTheGap := s.copyOf(ledger)
		s.play("a")
		s.recover(beforeTheGap)
		s.play("c")
		s.wantParked(1)
		whileParked := s.copyOf(ledger)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.judge(func(string) bool { return false }) // unless the release has applied it
		if s.payments() != 1 {
			t.Fatal("the lost turn has not paid")
		}

		held.Store(true)
		s.recover(whileParked)
		time.Sleep(time.Minute)
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		s.want("after the retry", "y")
		held.Store(false)
		time.Sleep(time.Minute)
		if s.payments() != 1 {
			t.Fatalf("one payment has %d keys", s.payments())
		} else if call := s.wantParked(1)[0]; call.Doubt != api.KeyMayDiffer {
			t.Errorf("the call is parked as %+v", call)
		}
	})
}

// So too if the mail was parked both for the gap and until its sender's release.
func TestCallOfRevivedMailWithTwoDoubtsDoesNotLeaveUnderAnotherKey(t *testing.T) {
	inStory(t, func(s *story) {
		held := s.holdCalls()
		s.reviveBehindAGap(func() {
			s.forgotten(pb.ScanQuestion_RELEASE)
			time.Sleep(time.Minute)
			held.Store(true)
		})
		s.retryForOneKey()
		held.Store(false)
		time.Sleep(time.Minute)
		s.wantOnePaymentAtMost(true, true)
	})
}
