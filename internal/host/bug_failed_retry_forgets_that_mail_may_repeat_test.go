package host_test

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestBugFailedRetryForgetsThatMailMayRepeat(t *testing.T) {
	for _, verdict := range []string{"skip", "retry", "release"} {
		t.Run(verdict, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: x")
				sender := s.copyOf(shop)
				s.play("a")
				s.recover(sender)
				s.play("b")
				s.set("x: panic")
				if s.unpark(s.wantParked(1)[0], false).err == nil {
					s.t.Fatal("the retry has not failed")
				}
				s.set("x:")
				s.failOver(ledger)
				time.Sleep(6 * time.Minute)
				s.want("with no verdict", "x")
				switch parked := s.wantParked(1)[0]; verdict {
				case "skip":
					s.Must(s.unpark(parked, true).err)
					s.play("a")
					s.Must(s.unpark(s.wantParked(1)[0], false).err)
				case "retry":
					s.Must(s.unpark(parked, false).err)
				case "release":
					s.forgotten(pb.ScanQuestion_RELEASE)
				}
				time.Sleep(time.Minute)
				s.want("in the end", "x x")
			})
		})
	}
}
