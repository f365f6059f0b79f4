# A retry that failed made parked mail forget that it may be a repeat

`failed_retry_forgets_that_mail_may_repeat`.

**Who found it.** An independent tester, on real processes. It came with [an earlier fix](bug-retry-of-alike-mail-pays-a-lost-call-again.md), and no release had it.

**How it showed.** Mail was parked for being like listed mail. Its retry failed, and the operator skipped it. The listed mail then came again and was dropped, so the ledger had one of two fees. A second such message was applied by the next host, with no verdict.

**The cause.** To give the retry its ordinary keys, the host cleared the doubt on the parked message before the turn. A turn that fails saves that same message.

**The fix.** The order says that its turn is ordinary, and the message keeps its doubt (`screenOrder` in `internal/host/park.go`). Only a release clears it there. The same holds for mail that a recovery has parked again.

**Test.** `TestBugFailedRetryForgetsThatMailMayRepeat`.

**Cost.** None.
