package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// A lost turn had started two actors whose keys are made up, and each had mailed the ledger.
func TestBugRecoveryRepeatsMailBehindMadeUpKeys(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) []flow {
		one := hop{By: byNewActor, Rest: flow{Book: []int{1}, Ledger: actor.Key[flowLedger](ledger)}}
		return []flow{{Next: []hop{one, one}}}
	})
}

func TestMailBehindManyMadeUpKeysIsParkedAfterARecovery(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) []flow {
		return []flow{
			withoutCalls(chain(ledger, byTimer, byNewActor, bySelf)),
			withoutCalls(chain(ledger, byNewActor, byMail, byQuestion)),
			withoutCalls(chain(ledger, byNewActor, byNewActor, byNewActor, byTimer, byNewActor, byNewActor)),
		}
	})
}
