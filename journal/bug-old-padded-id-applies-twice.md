# An id that an earlier version saved with its padding is applied again without it

`old_padded_id_applies_twice`. **Open.** It is what [refusing padded ids](bug-padded-id-applies-twice.md) leaves.

**How it shows.** A fee with the id `"INV-812   "` was applied from a batch before the upgrade. Its repeat gets 400 in a batch, but a header loses the spaces, and the fee is charged again.
`TestBugOldPaddedIDAppliesTwice` shows it at the host.

**The cause.** The receipt's row, and the filters over such rows, have the id with its padding. The bare id does not say how much there was.

**Left to try.** Go once through the ids of each shard that an earlier version hosted, and give each padded one a second receipt under the bare id. Until that is done, and noted in the shard's `Meta`,
a new id needs seeks for its padded forms. To make those seeks for ever would be simpler, but would cost every new message the reads that the filters save.

**To avoid it,** do not send again what was acknowledged under such an id.
