//go:build openbugs

package erasure_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// The erasure comes at cluster version 11, and its id comes due after the upgrade.
func TestBugErasureBeforeTheUpgradeRepeats(t *testing.T) {
	inRegistryAt(t, journal.Baseline, func(r *registry) {
		r.want(http.StatusOK, http.MethodPost, ann+"/farewell", "gdpr", farewell{})
		for _, n := range r.Nodes {
			n.Config.ClusterVersion = journal.Version
		}
		r.restartAll()
		time.Sleep(2 * shortRetention)
		r.tell("back", tell{Name: "Ann"})
		r.want(http.StatusOK, http.MethodPost, ann+"/farewell", "gdpr", farewell{})
		if read := r.want(http.StatusOK, http.MethodGet, ann, "", nil); !strings.Contains(read, "Ann") {
			t.Errorf("the repeat has erased a later turn: %s", read)
		}
	}, actor.On[farewell]("farewell"), actor.KeepIDsAfterEnd[person](time.Second))
}
