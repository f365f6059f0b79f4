# A release overrules a lost verdict on mail behind a gap

`release_overrules_a_lost_verdict_behind_a_gap`.

**Who found it.** A test, written to check a fix for [a related bug](bug-revived-retry-behind-a-gap-gets-new-keys.md). It has not been run on real processes.

**How it showed.** A receiver had lost mail, and its sender had forgotten other mail. A message was parked for being like that. The listed mail was struck off, and the message was parked anew, for the gap. The operator skipped or retried it.
A third recovery took the receiver back to the first parking, and a release applied the message. The skipped one made its call, and the retried one made it again under another key.

**The cause.** A sender notes no verdict on mail that is parked for a gap. So the receiver's scan concludes that the lost turn was an ordinary one.

**The fix.** No release applies mail that a recovery finds parked, and the code that inferred the lost turn is gone: see [journal 320](../../decisions/320-mail-waits-for-a-release.md).

**Test.** `TestReleaseOverrulesNoLostVerdictBehindAGap`.

**Cost.** One more verdict for each such message.
