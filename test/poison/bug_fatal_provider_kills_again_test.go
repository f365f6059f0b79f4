//go:build openbugs

package poison_test

import "testing"

// No sandbox may run a provider. So nothing shows what it printed, or that it has been mended, without running it in a node.
func TestBugFatalProviderIsNotShownOrCleared(t *testing.T) { parkedOnceAMajorityHasDied(t, "call") }

// Without Go's report its deaths look like kills, for which a call is held and never parked.
func TestBugProviderThatExitsKillsAgain(t *testing.T) {
	parkedAndShown(t, map[Bug]realCrash{"exit": {"call", "exit status 1", "the tariff is missing"}})
}
