//go:build openbugs

package memcluster_test

import "testing"

// A call comes from an actor whose key is made up, and so is another when the lost turn is taken again.
func TestBugGeneratedKeyPaysTwice(t *testing.T) {
	restoredAndSentAgain(t, chain("ledger", byNewActor), chain("ledger", byTimer, byNewActor, byNewActor))
}
