package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// forgetOldMail has the shop lose the turn that mailed "old" to the ledger, and those for some other tasks.
func (s *story) forgetOldMail(others string) {
	s.set("a: old")
	survivor := s.copyOf(shop)
	s.play("a " + others)
	s.recover(survivor)
	s.wantForgotten("after the recovery", 1, 0, 0)
}

// Both ends have lost the mail that pays, so no list has it, and an operator would take it for news.
func TestBugRetriedNewsPaysALostCallAgain(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("order: 0payer>x; x: pay")
		s.forgetOldMail("order")
		s.play("order")
		s.judge(func(string) bool { return false })
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		if attempts, keys, _ := s.bank.seen(); attempts != 2 || keys != 1 {
			t.Errorf("a payment that was made twice was %d calls with %d keys", attempts, keys)
		}
	})
}

func TestBugErasureDropsNewsThatAwaitsARelease(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("b: 2>onward; onward: news")
		s.forgetOldMail("")
		s.play("b")
		erase := func() error { return <-s.post(s.at("2"), api.EraseMessage, "erasure", struct{}{}) }
		if err := erase(); !api.HasCode(err, api.CodeUnavailable) || !strings.Contains(err.Error(), "keelhaul parked") {
			s.t.Errorf("the erasure gave %v", err)
		}
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after the release", "old news")
		if s.Must(erase()); len(s.done("2")) > 0 {
			s.t.Errorf("the erasure has left %q", s.done("2"))
		}
	})
}

// The retry frees the route, though its sender no longer has the message.
func TestRevivedNewsHoldsUpItsRouteOnlyUntilAVerdict(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("b: news; c: next")
		s.forgetOldMail("")
		s.play("b")
		survivor := s.copyOf(ledger)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.recover(survivor)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.play("c")
		s.Must(s.unpark(s.wantVerdictAsked(), false).err)
		time.Sleep(time.Minute)
		s.want("after the retry", "old news next")
	})
}
