//go:build openbugs

package quarantine

import (
	"testing"
	"testing/synctest"
	"time"
)

// A slow service leaves two calls waiting, each through three kills.
func TestBugKillsHoldAProviderWhoseCallsAreStillUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withBank(t)
		for kill := range uint64(2 * refuseDeaths) {
			time.Sleep(time.Second)
			q.learn(diedAt(payment(kill / refuseDeaths)))
		}
		if err := q.Vet(t.Context(), payment(99), time.Second); err != nil {
			t.Errorf("a sound provider is held: %v", err)
		}
	})
}
