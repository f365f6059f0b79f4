//go:build openbugs

package sim

import "testing"

// This seed has a fatal provider. It passes only because Go reports the provider's death.
func TestBugProviderThatDiesUnreportedIsNotContained(t *testing.T) {
	scenario := Draw(9)
	scenario.Unreported = true
	play(t, scenario)
}
