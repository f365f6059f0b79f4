package pressure

import (
	"fmt"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/test/checker"
)

// The checks.
var (
	timerOrder  = checker.Verdict{Name: "timer-order", Claim: "An actor's timers fire in the order of their due times", Unit: "timers"}
	mailboxFull = checker.Verdict{Name: "mailbox-full", Claim: "A full mailbox turns clients away", Unit: "crowds"}
	answersKept = checker.Verdict{Name: "answers-kept", Claim: "Only a failover loses a service's answer", Unit: "calls"}
	endings     = checker.Verdict{Name: "endings", Claim: "A call ends once, with its own reply or with the truth about its attempts", Unit: "sequels"}
	callKeys    = checker.Verdict{Name: "call-keys", Claim: "A key stands for one request, and a request has one key, through erasures", Unit: "attempts"}
	cancelled   = checker.Verdict{Name: "cancelled", Claim: "No attempt begins once its call's cancellation is saved", Unit: "calls"}
	keptLong    = checker.Verdict{Name: "kept", Claim: "A body stays until its shard has been served for its retention", Unit: "turns"}
	expired     = checker.Verdict{Name: "expired", Claim: "No answer has a body or a reason after its type's retention", Unit: "answers"}
	purged      = checker.Verdict{Name: "purged", Claim: "What has been erased or has expired leaves the files", Unit: "files"}
	erasesOnce  = checker.Verdict{Name: "erases-once", Claim: "An erasure counts once when other ids are forgotten", Unit: "erasures"}
	fullReads   = checker.Verdict{Name: "full-reads", Claim: "Full disks answer reads, with all that they acknowledged", Unit: "reads"}
	roomReturns = checker.Verdict{Name: "room-returns", Claim: "Full disks let actors end, and then take sends again", Unit: "clusters"}
)

type verdicts struct {
	mu  sync.Mutex
	all checker.Verdicts
}

// Verdicts has one for each check that has been made.
func (v *verdicts) Verdicts() checker.Verdicts {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.all)
}

func (v *verdicts) check(which checker.Verdict, holds bool, format string, args ...any) {
	if which.Checked = 1; !holds {
		which.Violations, which.Evidence = 1, []string{fmt.Sprintf(format, args...)}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.all = v.all.Add(checker.Verdicts{which})
}
