//go:build openbugs

package host_test

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestBugReleaseOverrulesALostVerdictBehindAGap(t *testing.T) {
	for _, verdict := range []string{"skip", "retry"} {
		t.Run(verdict, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.reviveBehindAGap(func() { s.judgeForTheGap(verdict == "skip") })
				before := s.payments()
				s.forgotten(pb.ScanQuestion_RELEASE)
				time.Sleep(time.Minute)
				if s.payments() != before {
					s.t.Errorf("the release has paid for judged mail: %d keys, and not %d", s.payments(), before)
				}
			})
		})
	}
}
