# Parked mail was listed as lost

`parked_mail_is_listed_as_lost`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A ledger was recovered to a time when a charge was parked. The operator retried it, and also made up for it, since it was listed.

**The cause.** The count began after the last piece that had had a turn.

**The fix.** It leaves out the parked one.

**Test.** `TestMailThatIsParkedAgainIsNotLost`.

**Cost.** None.
