# Timers waited behind one actor's backlog

`timers_wait_behind_one_actors_backlog`. Fixed.

**Who found it.** One of our testers.

**How it showed.** One slow actor had a million timers due, on a busy node. Another actor's timer in the same shard was over 39 s late.

**The cause.** The scan passes over the timers of an actor that has its share firing. But it first waited in the admission queue for each, as for a whole turn.

**The fix.** Only a timer that is fired waits for a turn. Otherwise the scan yields once a millisecond, as background work does.

**Test.** `TestBugTimersWaitBehindOneActorsBacklog`.

**Cost.** None known.

**What is left.** The scan still reads each row that it passes over, which for a million takes about half a second of processor time.
