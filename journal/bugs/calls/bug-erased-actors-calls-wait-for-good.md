# After any loss, an erased actor's calls wait for an operator

`erased_actors_calls_wait_for_good`.

**Who found it.** A review.

**How it showed.** Long after a restore and its release, a new actor is erased and makes a call. That is parked.

**The cause.** No row tells a lost message that comes late from a new one, so every erasure after a loss puts later calls in doubt. That keeps a fee from being collected twice.

**The fix.** None. The bug is **open**, and no fix has been tried. The operator would have to state that no lost message will be sent again.

**Test.** `TestBugErasedActorsCallsWaitForGood`, which is expected to fail.

**Cost.** None.

**Why no node can decide it.** Take two clusters that are restored from one backup, and released. Each then gets the test's two messages. In the first they are new, and the second call must leave.
In the second they were lost: they had come in the other order, and one call under the first name took both fees. There the second call must not leave. Only the service's books differ.
So only an operator's statement could end the parking. `keelhaul mail release --traced` is not that statement: it is also used to free a timer's beats, and says nothing of mail or timers that are still under way.
