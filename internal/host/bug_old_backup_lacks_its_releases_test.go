//go:build openbugs

package host_test

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A loss is released at cluster version 11, and the backup is of that version too.
func TestBugOldBackupLacksItsReleases(t *testing.T) {
	inStory(t, func(s *story) {
		s.loseBeforeTheUpgrade()
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.wantForgotten("once it is released", 0, 0, 0)
		s.restore()
		s.upgrade()
		time.Sleep(5 * time.Second)
		s.wantForgotten("after the restore", 0, 0, 0)
	})
}
