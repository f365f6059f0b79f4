# An id that an earlier version saved with its padding was applied again without it

`old_padded_id_applies_twice`. It is what [refusing padded ids](bug-padded-id-applies-twice.md) left.

**How it showed.** A fee with the id `"INV-812   "` was applied from a batch before the upgrade. Its repeat gets 400 in a batch, but a header loses the spaces, and the fee was charged again.

**The cause.** The receipt's row, and the filters over such rows, have the id with its padding. The bare id does not say how much there was.

**The fix.** If an id is not found, the host seeks its padded forms, following only the blanks that some id of the actor has (`internal/journal/padded.go`). The filters cannot spare it those seeks, so a shard
that an earlier version has hosted, or that was restored, reads through its ids once in the background. Its `Meta` then says whether any is padded. If none is, or the shard is new, there are no seeks.

**Tests.** `TestBugOldPaddedIDAppliesTwice`, `TestShardIsSearchedOnceForPaddedIDs`.

**Cost.** One read of a shard's ids, which a failover begins again. Until it ends, and for good in a shard that has a padded id, a new id takes three or more seeks in each partition of ids. Not measured.
A new message whose id differs from an old one only by that one's padding gets 409. `Meta` and an entry each have a new field.

**Not taken.** A second receipt under the bare id would end the seeks everywhere, but erasure and the filters would have to learn of rows that no turn wrote.

**Attacked.** An independent reviewer found nothing by reading: a restored shard is never taken for new, the search covers the ids that were to expire, and no stub or bar passes for a padded id. The test fails with the fix undone.
