# A set that was written in a map's order could not be read again

**Who found it.** An independent tester, as `flags_in_map_order_strand_their_actor`.

**How it showed.** A bit mask listed its names by a range over a map. The turn got 200, and the binary that wrote the state could not read it.

**The cause.** The writer marshals twice. If both match, as they may by chance, every reader must write the very same again.

**The fix.** A reader may write the same bytes in another order, if it is seen to vary within 256 tries. One that no longer varies may reorder whole names, if its type has no order to keep. A lost name, or a list that has been sorted, still waits. A redelivery is tried in the same way before another digest counts as proof.

**Test.** `TestSetIsReadInWhateverOrderItIsWritten`, `TestRedeliveryOfASetInAnotherOrderIsNotCalledAnotherMessage`.

**Cost.** A redelivery with other bytes marshals each different word 256 times, up to 1 KiB of them. Beyond that it gets `id_unverified` in place of `id_reused`.
