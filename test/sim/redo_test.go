package sim

import (
	"fmt"
	"testing"
)

func TestRefusedTurnsAreRedoneOnceUnderFaults(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario := Draw(seed)
			scenario.Redoes = true
			play(t, scenario)
		})
	}
}
