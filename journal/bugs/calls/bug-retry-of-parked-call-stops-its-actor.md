# The retry of a parked call stopped its actor

`retry_of_parked_call_stops_its_actor`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A call was parked because its provider had ended the process. The fix was deployed while the service was silent, and a sound message to that actor waited 20 s. That came again at each failover, and every 5 minutes.

**The cause.** The actor's worker made the attempt, first in a sandbox and then in the node, and each waited for the provider's time-out.

**The fix.** The attempt is made beside the actor, which gets only what it found (`internal/host/parked_call.go`). A skip or a second retry waits for an attempt that is under way, so that none reaches the service after a skip.
A retry that finds the service's slots taken now waits for one, in turn with the other calls. It used to give up for 5 minutes. A skip calls that wait off.

**Tests.** `TestBugRetryOfParkedCallStopsItsActor`, `TestNoAttemptFollowsTheSkipOfAParkedCall` and `TestParkedCallsThatWaitForSlotsHoldUpNoSkip`.

**Cost.** A retry passes through the mailbox twice. An operator's skip still waits for an attempt that has reached a silent service. No format has changed.
