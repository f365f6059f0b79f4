package host_test

import (
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A lost turn sent one order. A kept answer, whose question has timed out, has that order's number. Behind
// it comes the kept copy of the turn, which sent a second order of that name, so that the first has another rank.
func TestBugLateAnswerHidesKeptMail(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		lost := func(first uint64) []*pb.Mail { return w.orders(first, "y") }
		kept := func(first uint64) []*pb.Mail { return w.orders(first, "y", "x") }
		w.keepAnswersBefore(lost, kept, 1)
		if n := strings.Count(w.ordersDone(), "y"); n != 1 {
			t.Errorf("one order was carried out %d times", n)
		}
	})
}

// Stubs of version 4 do not say that they were no answer's. Mail whose cause has come is still not applied again.
func TestKeptAnswersHideNoRepeatFromStubsOfVersion4(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.version = 4
		orders := func(first uint64) []*pb.Mail { return w.orders(first, "x", "y") }
		w.keepAnswersBefore(orders, orders, 1)
		if done := w.ordersDone(); done != "xy" {
			t.Errorf("the orders %q were carried out", done)
		}
	})
}
