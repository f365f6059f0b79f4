# A watch went on from a count of recoveries that its shard had not reached

The gateway's part of `watch_skips_turns_after_a_low_restore`.

**Who found it.** One of our testers.

**How it showed.** A read counted 65 recoveries, and a restore then left its shard with 64. A watch after that read went on with no error, and skipped the turns that took the lost positions.

**The cause.** The restore's count was too low, because of `recover --tokens-above`, which has been taken out. And the gateway refused only a count that was lower than the shard's.

**The fix.** Where there are no two tokens to compare, a higher count gets 503. It is not 410, since the node may only be behind.

**Test.** `TestBugWatchTakesACountThatIsTooHigh`.

**Cost.** Just after a recovery, a watch may have to try again, or at another node. One whose count is truly of a replaced history keeps trying and shows nothing, and a count that happens to be equal still passes.
