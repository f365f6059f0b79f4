//go:build openbugs

package memcluster_test

import "testing"

func TestBugGeneratedKeyPaysTwiceAfterARecovery(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) []flow { return tenOf(chain(ledger, byNewActor)) })
}
