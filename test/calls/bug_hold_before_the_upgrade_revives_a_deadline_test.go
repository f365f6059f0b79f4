//go:build openbugs

package calls_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
)

func TestBugHoldBeforeTheUpgradeRevivesADeadline(t *testing.T) {
	inShopAt(t, journal.Baseline, func(s *shop) {
		s.be(unreachable)
		s.order("1", order{Cents: 1, Deadline: new(2 * time.Minute)})
		lose := byRestore(s)
		time.Sleep(3 * time.Minute) // in which the deadline passes
		lose()
		for _, n := range s.Nodes {
			n.Config.ClusterVersion = journal.Version
		}
		s.restartAll(time.Second)
		s.be(sound)
		s.release()
		time.Sleep(time.Minute)
		s.wantTaken(0)
	})
}
