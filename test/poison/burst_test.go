package poison_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
)

// A run that computes fails here if it has more than one other beside it, so the test measures no speed.
func TestRealSoundRunsThatComputeTakeTurns(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	for where, flags := range map[string][]string{"node": nil, "worker": {"--always-in-workers"}} {
		t.Run(where, func(t *testing.T) {
			s := superviseAs(t, cluster.Config{Nodes: 1, Env: []string{"GOMAXPROCS=1"}, Args: flags})
			for round, bug := range []Bug{"", "compute", "compute"} { // cheap so far, and then known to be costly
				var burst []api.Send
				for i := range 30 {
					burst = append(burst, message(fmt.Sprint(round, "-", i), "do", fmt.Sprintf(`{"Bug": %q}`, bug)))
				}
				s.until(func(n *cluster.Node) error {
					var answer struct{ Results []struct{ Status int } }
					err := n.Post(t.Context(), "/v1/batch", api.Batch{Sends: burst}, &answer)
					for _, r := range answer.Results {
						if r.Status == 422 || r.Status == 500 {
							t.Fatalf("a sound send of round %d got %d", round, r.Status)
						} else if r.Status != 200 {
							err = fmt.Errorf("a send got %d", r.Status)
						}
					}
					return err
				})
			}
		})
	}
}
