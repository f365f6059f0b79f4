# Traced mail was dropped after its receiver had lost it, and not listed

`traced_mail_is_dropped_after_its_loss`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A sender was recovered, and then its receiver from further back. The fees were sent again, their charges were dropped as repeats, and the list named no loss.

**The cause.** The receiver's scan counted only what the sender remembered to have delivered.

**The fix.** The sender's scan notes which numbers the receiver had beyond that, and they count as delivered (`internal/journal/losses.go`). They are listed as lost whether or not they are sent again, and the operator makes up for them once. A sender answers only when its own scan has listed its pieces.

**Test.** `TestLostMailIsCountedAcrossItsSendersRecovery` and `TestBooksBalanceThroughDrawnRecoveriesAndReleases`.

**Cost.** A small row for good for each such pair, and for each dropped or judged piece. It needs cluster version 12, and of a recovery before that it knows only [the traced mail that is still listed](bug-mail-traced-before-the-upgrade-is-lost-unlisted.md).
