package host_test

import (
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The ledger has lost x, and parked y behind that gap. The shop is then recovered, with the turn that sent y or without it.
func TestBugReleaseLeavesMailBehindAGap(t *testing.T) {
	for _, steps := range []string{"release", "keep release", "keep keep release", "lose release", "lose b release", "lose release b"} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: later>toY; toY: y; y: pay; c: z")
				survivor := s.copyOf(ledger)
				s.play("a")
				s.recover(survivor)
				survivor = s.copyOf(shop)
				s.play("b")
				for step := range strings.FieldsSeq(steps + " c") {
					switch step {
					case "keep":
						s.recover(s.copyOf(shop))
					case "lose":
						s.recover(survivor)
					case "release":
						s.wantParked(1)
						s.forgotten(pb.ScanQuestion_RELEASE)
					default:
						s.play(step)
					}
					time.Sleep(time.Minute)
				}
				if s.want("after the release", "y z"); s.payments() != 1 {
					s.t.Errorf("one payment has %d keys", s.payments())
				}
			})
		})
	}
}
