# Very many failing timers delay all others

`failing_timers_delay_all_other_timers`. **Fixed.** It broke P22 and P71. Version 9 has it too. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** 200,000 timers whose handler panics came due within 10 s, on a busy machine. Sound actors' timers were 20 to 22 s late, against 2.6 s without the panic. With the failing ones spread over 70 s they were 7 s late.

**The cause.** By reading only: each lap of `timers.watch` fires every failed timer of the shard again, and a sound one waits for the lap to end. A shard counts only 4,096 towards parking at a time, so the long laps go on for minutes.

**The fix.** Failed timers are retried by [a scan of their own](../../decisions/215-a-queue-for-late-timers.md) for each type. The tester's script, with 200,000 failing timers, then had a sound one 0.8 s late at worst.
A sound timer of the same type can still wait with them, if it comes due among hundreds of their first tries.

**Test.** `TestFailingTimersDelayNoOthers`, in virtual time, replaces that script. It allows 1 s where the script allowed 15, and has sound timers of both types.
