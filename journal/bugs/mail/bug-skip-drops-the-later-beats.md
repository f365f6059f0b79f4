# To skip one parked beat dropped all that had come due since

`skip_drops_the_later_beats`, found by an independent tester: a repeating timer's first beat was parked, and skipped two intervals later. The two beats in between were never counted by any turn.

**Cause.** The skip was a firing at the present time, so the timer was set to its first beat after that.

**Fix.** A skip consumes one beat, the earliest. If later ones are due, the next turn stands for them.

**Not taken.** Dropping the beats that were due when it was parked. `keelhaul parked` shows one message, and does not say how many those are.

**Test.** `TestSkipOfARepeatingTimerDropsOneBeat`.

**Cost.** If several beats are at fault, each is parked in its turn, and needs its own skip.
