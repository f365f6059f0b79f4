package memcluster_test

import "testing"

// The ledger cannot tell that the second sender stands for the first.
func TestBugRecoveryRepeatsMailOfAGeneratedActor(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) []flow { return tenOf(withoutCalls(chain(ledger, byNewActor))) })
}

// withoutCalls has a [chain] only book. Behind a made-up key its call would get a new key: see TestBugGeneratedKeyPaysTwice.
func withoutCalls(f flow) flow {
	if f.Pay = nil; len(f.Next) > 0 {
		f.Next[0].Rest = withoutCalls(f.Next[0].Rest)
	}
	return f
}
