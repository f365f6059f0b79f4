# A release applied revived mail that an operator had skipped

`skip_of_revived_mail_is_not_noted`.

**Who found it.** An independent tester, by reading. A test then showed it. No release had it.

**How it showed.** A release applied parked mail. A recovery [parked it again](bug-release-leaves-a-revived-doubt.md), and the operator skipped it. A further recovery lost that skip, and the next release applied the mail without asking for the verdict again.

**The cause.** The sender noted a skip only while the piece was in its outbox. And a receiver's scan never took back an earlier scan's finding that the piece had had an ordinary turn.

**The fix.** The sender notes that skip too, and a scan that finds the note deletes the earlier finding (`internal/journal/revived.go`).

**Test.** `TestBugSkipOfRevivedMailIsNotNoted`.

**Cost.** A small row for good for each such skip.

**Later.** That fix is gone: no release applies such mail. See [journal 320](../../decisions/320-mail-waits-for-a-release.md) and `TestMailThatARecoveryFindsParkedNeedsANewVerdict`.
