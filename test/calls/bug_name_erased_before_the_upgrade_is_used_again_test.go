//go:build openbugs

package calls_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// A call ends in doubt and its actor is erased, both at cluster version 11. After the upgrade, a new debit has the same name.
func TestBugNameErasedBeforeTheUpgradeIsUsedAgain(t *testing.T) {
	inShopAt(t, journal.Baseline, func(s *shop) {
		s.be(forgetful)
		s.order("old", order{Name: "a", Cents: 300})
		s.want(http.StatusOK, "/v1/calls/skip", "", api.EndCall{Actor: "till/a", ID: s.onlyCall().ID})
		s.send("till/a/"+api.EraseMessage, "erase", struct{}{})
		for _, n := range s.Nodes {
			n.Config.ClusterVersion = journal.Version
		}
		s.restartAll(time.Second)
		s.be(sound)
		s.order("new", order{Name: "a", Cents: 900})
		s.wantEndings("name used")
	})
}
