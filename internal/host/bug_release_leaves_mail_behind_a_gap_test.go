//go:build openbugs

package host_test

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestBugReleaseLeavesMailBehindAGap(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: later>toY; toY: y; y: pay")
		survivor := s.copyOf(ledger)
		s.play("a")
		s.recover(survivor)
		s.play("b")
		s.wantParked(1)
		s.recover(s.copyOf(shop))
		time.Sleep(time.Minute)
		s.wantParked(1)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after the release", "y")
	})
}
