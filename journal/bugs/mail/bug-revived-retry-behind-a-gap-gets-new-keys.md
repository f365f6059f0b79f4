# The retry of revived mail behind a gap gives its call a new key

`revived_retry_behind_a_gap_gets_new_keys`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A receiver had lost mail, and its sender had forgotten other mail. A message was parked for being like that, and a release applied it. A third recovery took the receiver back to when it was parked. Its retry got 425, and a second retry made its call under a new key.

**The cause.** The retry is an ordinary turn, which waits behind a gap. So `turn` in `internal/host/turn.go` parks the message anew, for the gap, and the next retry counts as news.

**The fix.** The retry still gives new keys. But it must come under the hold, so its unnamed calls are parked: [decision 324](../../decisions/324-parking-calls-in-doubt.md).

**Test.** `TestCallOfRevivedMailDoesNotLeaveUnderAnotherKey`.

**Cost.** An operator's retry after a restore or a recovery.

**A failed attempt.** The retry of mail whose doubt has ended went on past the gap. This test then passed, but the bug had only moved. The first doubt may have ended without a release, and the operator then retried the message for the gap alone. That lost turn had new keys, and the change gave its repeat the ordinary ones.
`TestRevivedMailThatWasNewsBehindAGapKeepsItsKeys` shows it. The two cases look the same, since [the sender notes no verdict on a gap](bug-release-overrules-a-lost-verdict-behind-a-gap.md).

**A second failed attempt.** Every retry behind a gap also had its sender note it. Both tests then passed. But such a retry was refused until the scan was complete, which failed `TestMailBehindAGapWaitsIfItWouldCall`. The same note also feeds the list's count of lost mail that was parked as a possible repeat. The change was undone.

**Not tried.** Only mail that was first parked for its sender's doubt needs the note. It could stay watched when it is parked anew for the gap.
