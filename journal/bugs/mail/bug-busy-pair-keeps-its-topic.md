# A pair that never pauses keeps the topic of its first mail

`busy_pair_keeps_its_topic`. Fixed. It was what [the fix for other pairs](bug-mail-waits-behind-another-kind.md) left, and gave no wrong answer.

**Who found it.** One of our testers.

**How it shows.** An actor has sent another one note, and has asked it questions every 10 ms since. When the notes of other actors pile up, those questions wait behind them.

**The cause.** A pair changes its topic only while it has nothing in the outbox, since nothing says which of two topics has the older mail.

**Tried, and undone.** After a second of other kinds the pair changed anyway, and the first piece under the new topic named the last under the old, and waited for it. The test passed. One of our testers then found two delays that this had caused:

- `topic_changes_keep_mail_late`. During an outage a pair changed every second, and each stretch later waited for the one before. Its mail stayed 30 s late on an idle cluster. To allow one change at a time mended that.
- `topic_change_puts_off_a_time_out`. Mail that waits for the old topic must name its answers, in case the old mail is parked. That put a time-out of 2 s off by an hour, though nothing had failed.
  Not to name them would turn an answer that was given in time into a time-out.

The second is more ordinary than this bug.

**The fix** parts where mail is filed from where it waits. A pair's mail stays under one topic on the disk, so nothing about order changes. A piece of another kind says so in its row, and
a route takes the [courier](../../decisions/260-a-courier-for-each-kind-of-mail.md) and the credit of its oldest piece. If that has no credit, the route waits in memory, and not in the old topic's backlog.

**What is left.** A new host comes upon such mail only with the old topic's, unless the pair sends more, as a pair that never pauses does.

**Tests.** `TestBusyPairWaitsOnlyWithItsPresentKindOfMail`, and `TestBacklogPutsNoTimeOutOff` against the second delay.
