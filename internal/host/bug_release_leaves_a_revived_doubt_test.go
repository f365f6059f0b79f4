//go:build openbugs

package host_test

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The second x is news, which is parked for being like the first. The ledger goes back to then, after a release has applied it.
func TestBugReleaseLeavesARevivedDoubt(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: x; c: y")
		survivor := s.copyOf(shop)
		s.play("a")
		s.recover(survivor)
		s.play("b")
		s.wantParked(1)
		survivor = s.copyOf(ledger)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after the first release", "x x")
		s.recover(survivor)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.play("c")
		time.Sleep(time.Minute)
		s.want("after the second release", "x x y")
	})
}
