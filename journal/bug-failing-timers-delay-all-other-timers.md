# Very many failing timers delay all others

`failing_timers_delay_all_other_timers`. **Open.** It breaks P22 and P71. Version 9 has it too. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** 200,000 timers whose handler panics came due within 10 s, on a busy machine. Sound actors' timers were 20 to 22 s late, against 2.6 s without the panic. With the failing ones spread over 70 s they were 7 s late.

**The cause.** By reading only: each lap of `timers.watch` fires every failed timer of the shard again, and a sound one waits for the lap to end. A shard counts only 4,096 towards parking at a time, so the long laps go on for minutes.

**What is left to try.** Retry failed timers in a scan of their own. We built no fix.

**Test.** [The tester's script](../test/bugs/real/failing_timers_delay_all_other_timers/run.py), which is expected to fail, and depends on real time.
