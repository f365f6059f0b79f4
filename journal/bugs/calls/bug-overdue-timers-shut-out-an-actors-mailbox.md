# An actor's overdue timers shut out its clients and its mail

**Who found it.** An independent tester, as `overdue_timers_shut_out_an_actors_mailbox`. No release had it.

**How it showed.** A turn set 2,500 timers of 10 ms each, and another timer came due before that was committed. A send then waited 28 s, and a question timed out.

**The cause.** [The later timer let the earlier ones go first](bug-chains-of-timers-starve-a-later-one.md), 16 at a time, and stayed at the head of the mailbox meanwhile.

**The fix.** After each lap it goes to the mailbox's end. All such timers in one mailbox share the 16, with at least one each. Were each to have its own, 200 of them would still put 3,200 turns before a send.

**Test.** `TestTimersBehindABacklogShutOutNoSend`, with one later timer and with 200.

**Cost.** Such a timer waits for the messages that came after it, and looks through the mailbox once in each lap.
