package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An operator's release comes late, or again, when a second recovery has parked a repeat that nobody has seen.
func TestReleaseOfMailDoesNotOutlastItsRecovery(t *testing.T) {
	for _, release := range []pb.ScanQuestion_For{pb.ScanQuestion_RELEASE, pb.ScanQuestion_FORGET} {
		t.Run(release.String(), func(t *testing.T) {
			inStoryOf(t, 70*time.Second, func(s *story) {
				s.recover(s.copyOf(shop))
				_, seen := s.recovered(0)

				survivor := s.copyOf(shop)
				s.set("a: x")
				s.play("a")
				time.Sleep(5 * time.Minute) // so that it cannot be traced
				s.recover(survivor)
				s.play("a")
				s.wantParked(1)

				_, err := s.host.Load().Answer(s.t.Context(), &pb.ScanQuestion{For: release, Cursor: journal.CursorAt(0), History: uint64(seen)})
				if !api.HasCode(err, api.CodeConflict) {
					s.t.Errorf("the late release gave %v", err)
				}
				time.Sleep(time.Minute)
				s.want("after it", "x")
				s.wantForgotten("after it", 0, 1, 0)
			})
		})
	}
}
