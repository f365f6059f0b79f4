//go:build openbugs

package calls_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
)

// The second backup is taken at cluster version 11, while calls are held, and restored at version 12.
func TestBugHoldBeforeTheUpgradeUsesUpADeadline(t *testing.T) {
	inShopAt(t, journal.Baseline, func(s *shop) {
		s.be(unreachable)
		s.order("1", order{Cents: 1, Deadline: new(5 * time.Minute)})
		byRestore(s)()
		time.Sleep(6 * time.Minute)
		lose := byRestore(s)
		for _, n := range s.Nodes {
			n.Config.ClusterVersion = journal.Version
		}
		lose()
		s.be(sound)
		s.release()
		time.Sleep(2 * time.Minute)
		s.wantTaken(1)
	})
}
