package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestRetentionChangesUnderFaults(t *testing.T) {
	const era = 40 * time.Second
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario := Draw(seed)
			scenario.Retention, scenario.Idle, scenario.ChangesRetention = 7*era, 11*era-2*time.Second, true
			play(t, scenario)
		})
	}
}
