package host_test

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A release applies y, a recovery parks it again, and the operator skips it. A further recovery loses that skip.
func TestBugSkipOfRevivedMailIsNotNoted(t *testing.T) {
	for _, doubt := range []string{"same root", "alike", "untraced", "lost at both ends"} {
		for _, to := range []string{"the same replica", "one that has scanned", "the same, after the sender's recovery"} {
			t.Run(doubt+", "+to, func(t *testing.T) {
				inStory(t, func(s *story) {
					survivor, end := s.parkNews(doubt)
					end()
					time.Sleep(time.Minute)
					if to == "the same, after the sender's recovery" {
						s.recover(s.copyOf(shop))
					}
					s.recover(survivor)
					if time.Sleep(time.Minute); to == "one that has scanned" {
						survivor = s.copyOf(ledger)
						time.Sleep(time.Minute)
					}
					s.Must(s.unpark(s.wantParked(1)[0], true).err)
					s.recover(survivor)
					s.forgotten(pb.ScanQuestion_RELEASE)
					time.Sleep(time.Minute)
					s.wantParked(1)
				})
			})
		}
	}
}
