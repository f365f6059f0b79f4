# Thousands of failing timers held up a sound one

**Who found it.** An independent tester, as `failing_timers_hold_up_a_sound_one`. No release had it.

**How it showed.** An actor had 14,000 timers whose handler said "not yet". A sound one behind them was late.

**The cause.** [A timer lets earlier ones go first](bug-slow-commit-swaps-two-timers.md) unless they have failed, and a shard remembers only 4,096 failures. So the same few were let go first again and again, until others had been parked.

**The fix.** A timer remembers the last that it has let go first, and lets none do so twice. See also [chains of timers](bug-chains-of-timers-starve-a-later-one.md).

**Test.** `TestMoreFailingTimersThanAreCountedHoldUpNoLaterOne`.

**Cost.** A timer may wait for one try of each earlier one whose failure is not counted.
