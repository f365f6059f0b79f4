# A retry behind a gap parked mail anew, under another doubt

`retry_behind_a_gap_parks_mail_anew`.

**Who found it.** An independent tester, on real processes. It came with [an earlier fix](bug-retry-of-alike-mail-pays-a-lost-call-again.md), and no release had it.

**How it showed.** A receiver had lost mail, and its sender had forgotten other mail. A timer's message was parked for being like that. Its retry got 425 and parked it for the gap alone. A skip then no longer reserved the listed mail, which was dropped when it came again.

**The cause.** The retry had become an ordinary turn, and an ordinary turn that leads to a call waits behind a gap.

**The fix.** If that turn would wait, the retry asks for its sender's leave and counts as news, like any other retry behind a gap. The message's reason names both doubts, so the operator knows to look at the services first. A turn that leads to nothing stays ordinary, and leaves the gap in doubt for later mail.

**Test.** `TestBugRetryBehindAGapParksMailAnew` and `TestRetryOfAlikeMailThatLeadsToNothingLeavesAGapInDoubt`.

**Cost.** Such a retry runs its handler twice, and needs the sender's shard.
