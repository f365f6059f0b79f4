# After any loss, an erased actor's calls wait for an operator

`erased_actors_calls_wait_for_good`.

**Who found it.** A review.

**How it showed.** Long after a restore and its release, a new actor is erased and makes a call. That is parked.

**The cause.** No row tells a lost message that comes late from a new one, so every erasure after a loss puts later calls in doubt. That keeps a fee from being collected twice.

**The fix.** None. The bug is **open**, and no fix has been tried. The operator would have to state that no lost message will be sent again.

**Test.** `TestBugErasedActorsCallsWaitForGood`, which is expected to fail.

**Cost.** None.
