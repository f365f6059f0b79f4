# A replaced host gave a repeat a reply that had been erased

`old_host_repeats_an_erased_reply`, found by an independent tester: a host was cut off, and its successor acknowledged an erasure. A repeat that then reached the old host got the whole reply, or the whole reason.

**Cause.** A repeat was answered from its receipt without asking a majority. That was sound only while no receipt could change.

**Fix.** Whatever a later turn can make untrue now waits for a majority's word that the node still hosts the shard: a reply, a reason, `id_unverified`, `id_reused` (the id may have been forgotten since), and the answer that a call is ending already.
A bare acknowledgement does not, since it stays true that the message had its turn. One goroutine for each shard asks for all that wait (`internal/host/confirm.go`).

**Test.** `TestCutOffHostTellsNothingOfAReceiptThatCanChange`.

**Cost.** Such a repeat takes a round trip to a follower, as a read does. Those that come together share one.
