package host_test

import (
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// parkAlikeBehindAGap has the ledger lose one message and the shop forget x. The shop's timer then sends y.
func (s *story) parkAlikeBehindAGap(y string) {
	s.set("a: lost; b: x; c: later>tick; tick: y; d: later>tock; tock: z; z: pay; y:" + y)
	receiver := s.copyOf(ledger)
	s.play("a")
	s.recover(receiver)
	s.wantForgotten("after the first recovery", 0, 0, 1)
	sender := s.copyOf(shop)
	s.play("b")
	s.recover(sender)
	s.play("c")
}

func TestBugRetryBehindAGapParksMailAnew(t *testing.T) {
	inStory(t, func(s *story) {
		s.parkAlikeBehindAGap("pay")
		parked := s.wantParked(1)[0]
		if !strings.Contains(parked.Reason, "the same work in another form") || !strings.Contains(parked.Reason, "see what the services have been asked") {
			s.t.Errorf("the operator is not told of both doubts: %q", parked.Reason)
		}
		receiver := s.copyOf(ledger)
		time.Sleep(time.Second)
		s.Must(s.unpark(parked, false).err)
		time.Sleep(time.Minute)
		s.want("after the retry", "x y")

		// The retry gave new keys, so no release may take its turn again under the ordinary ones.
		s.recover(receiver)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		if s.wantParked(1); s.payments() != 1 {
			s.t.Errorf("one payment has %d keys", s.payments())
		}
	})
}

// The gap was no reason to park y, so its retry says nothing of the calls of later mail.
func TestRetryOfAlikeMailThatLeadsToNothingLeavesAGapInDoubt(t *testing.T) {
	inStory(t, func(s *story) {
		s.parkAlikeBehindAGap("")
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		s.play("b d")
		s.want("after the retry", "x y")
		s.wantParked(1)
	})
}
