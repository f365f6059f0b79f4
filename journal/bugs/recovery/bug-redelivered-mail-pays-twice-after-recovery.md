# After a forced recovery, mail that was delivered again made its calls under new keys

`redelivered_mail_pays_twice_after_recovery`. It came with [scopes](../calls/bug-timer-name-pays-twice.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** One message mailed 1,000 wages to a treasury, which called the bank for each. After 400 the treasury's shard was recovered from a replica that lagged.
The 15 wages that had been applied, and were still in the sender's outbox, came again. Each reached the bank under a second key, and nothing was parked.

**The cause.** A receiver that saw a gap in a scope's mail went on in a new scope, as if all that followed were new.

**The fix.** Mail behind a gap is parked if its turn would send, call or set a timer (`BehindGap` in `internal/journal/scope_received.go`). An operator skips the pieces whose calls were made.
The first that is retried is news, and since mail is applied in order, so are all behind it. They go on in the new scope.

No key can be right without asking. A key holds the number of equal calls before it, and those counts were lost. The same piece, with the same request, needs the first key if it made that call before,
and must not have it if a lost piece did. The receiver sees the same in both cases.

**Not taken.** *The old scope after a gap* gives a new piece the key of a lost piece's equal call. *The piece's body, or its rank, in the key* changes the key after a plain restore, if the body holds the time or the order differs.

**Test.** `TestBugRedeliveredMailPaysTwiceAfterRecovery`, `TestMailBehindAGapThatOnlyChangesStateIsApplied`.

**Cost.** After such a recovery that sender's mail to that actor waits for an operator, who must look at the service's records. A piece that is skipped is missing from the actor's state, like the lost ones before it.
Clusters that were founded before version 7 are not affected.

## What is left

The mail behind a gap has its keys from the new scope. If a backup from before the recovery is restored afterwards, there is no gap, and those calls get other keys. A tester saw that for 615 of the 1,000 wages. Take a backup after a recovery.
That is open as `restore_undoes_a_gap`, which `TestBugRestoreUndoesAGap` shows. It has the cause above: those keys had to differ from the ones that they have without a gap.

No key avoids it. Take two histories, in which the piece that the recovery lost made the same call as the next piece makes, or made none. Without a gap, as after the restore, that next call has the scope's second key in one and its first in the other.
Behind the gap the receiver has the same bytes in both. The first key is shared with another call in one history, and the second is not the restored key in the other. Only a key made from the piece's rank would do, and that pays twice after a plain restore if the order differs.
