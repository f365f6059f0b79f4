package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// A lost turn had started two actors whose keys are made up, and each had mailed the ledger.
func TestMailBehindTwoMadeUpKeysIsAppliedOnce(t *testing.T) {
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

// The ledger cannot tell that the second sender stands for the first.
func TestMailBehindOneMadeUpKeyIsAppliedOnce(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) []flow { return tenOf(withoutCalls(chain(ledger, byNewActor))) })
}

// withoutCalls has a [chain] only book. Behind a made-up key its call would get a new key, since it has no name.
func withoutCalls(f flow) flow {
	if f.Pay = nil; len(f.Next) > 0 {
		f.Next[0].Rest = withoutCalls(f.Next[0].Rest)
	}
	return f
}

func TestGeneratedWorkflowsWithMadeUpKeysAreAppliedOnceThroughARecovery(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) (flows []flow) {
		for _, f := range drawFlows(3, 25, ledger) {
			flows = append(flows, withMadeUpKeys(f))
		}
		return flows
	})
}

// withMadeUpKeys has a flow go to a new actor wherever it went on by a call, and pay nothing.
func withMadeUpKeys(f flow) flow {
	f.Pay = nil
	for i := range f.Next {
		h := &f.Next[i]
		if h.Rest = withMadeUpKeys(h.Rest); h.By == byCall {
			h.By = byNewActor
		}
	}
	return f
}
