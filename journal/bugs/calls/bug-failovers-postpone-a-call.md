# Failovers postponed a call for ever

`failovers_postpone_a_call`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A call's attempts were up to 10 s apart. Its shard took no turns, and got a new host every 4 s. The call was not tried again in 76 s.

**The cause.** An attempt is due by the shard's age, which is saved only with an entry. Each host began from the same saved age.

**The fix.** While a call waits, a shard that has had no entry for a second commits an empty one. A failover then loses at most a second of the wait.

**Test.** `TestBugFailoversPostponeACall`.

**Cost.** One small entry a second for an idle shard, while one of its calls waits to be tried again.

**What is left.** Hosts that each last less than a second still make no progress.
