# An erasure left a service's answer in a parked sequel

`erasure_keeps_a_parked_answer`, found by an independent tester: the answer stayed on every disk, under a timer `$erase` that fired only after a restart.

**Cause.** The erasure made the sequel due, but nobody told the host, whose scans had passed that time. And the row kept the result's data until then.

**Fix.** A draft lists the sequels that it has made due, and the host expects them once it is saved, be it a turn or an aside. The data of a reply or a refusal goes with the erasure itself. A sequel that erases its own actor is left to its turn, which would otherwise leave a row in the agenda.

**Test.** `TestErasureEndsAParkedSequel`.

**Cost.** None.
