//go:build openbugs

package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Both recoveries come before the upgrade, and the repeat after it.
func TestBugLossForgottenBeforeTheUpgradeRepeats(t *testing.T) {
	inStory(t, func(s *story) {
		s.recover(s.loseBeforeTheUpgrade())
		s.forgotten(pb.ScanQuestion_LIST)
		s.version.Store(journal.Version)
		time.Sleep(5 * time.Second)
		s.play("a")
		if len(s.done("1")) > 0 && s.forgotten(pb.ScanQuestion_LIST)[pb.Forgotten_LOST] > 0 {
			s.t.Error("the repeat is applied, and still listed as lost")
		}
	})
}
