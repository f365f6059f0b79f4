//go:build openbugs

package memcluster_test

import "testing"

// The ledger cannot tell that the second sender stands for the first.
func TestBugRecoveryRepeatsMailOfAGeneratedActor(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) []flow { return tenOf(chain(ledger, byNewActor)) })
}
