//go:build openbugs

package memcluster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The laggard's replica is rebuilt elsewhere. That one and the laggard's own are all that survive.
func TestBugSoundRecoveryDemandsOverwrite(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		for i := range 300 {
			f.fee(fmt.Sprint(i))
		}
		time.Sleep(5 * time.Minute)
		for _, n := range f.lost {
			n.PowerOff()
		}
		f.laggard.Config.Join = []string{f.through.Config.Listen}
		f.laggard.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(f.Cluster, f.laggard, "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		plan, err := confirmRecovery(f.Cluster, f.through, api.Recover{})
		if err != nil && strings.Contains(err.Error(), "--overwrite") {
			t.Errorf("a recovery with no copy needs --overwrite: %v", err)
		} else if err != nil || len(plan.Shards) == 0 {
			t.Fatalf("the story failed: %+v, %v", plan, err)
		}
	})
}
