//go:build openbugs

package memcluster_test

import "testing"

// One turn starts two actors whose keys are made up, and each makes a call.
func TestBugRestoreChangesReceivers(t *testing.T) {
	one := hop{By: byNewActor, Rest: chain("ledger")}
	restoredAndSentAgain(t, flow{Next: []hop{one, one}})
}

// Only one actor has a key that is made up, but a turn before it has left two timers.
func TestBugRestoreChangesOneReceiverBesideATimer(t *testing.T) {
	restoredAndSentAgain(t, flow{Next: []hop{{By: byTimer, Rest: chain("ledger")}, {By: byTimer, Rest: chain("ledger", byNewActor)}}})
}
