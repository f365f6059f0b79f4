# A producer's epoch fenced only single sends

**Found by** an independent tester: `stale_producer_erases_and_batches`.

**How it showed.** A stale owner's `DELETE` or batch was applied, and a stale send brought back an actor that the new owner had erased.

**Cause.** Only the route of a single send read the header, and an erasure's turn did not raise the epoch.

**Fix.** The header is read where all three routes pass, for every send that names no producer itself. An erasure raises the epoch.

**Test.** `TestErasureFencesItsProducersEarlierEpochs`, and `TestActorRefusesAProducersEarlierEpochs` with the header on a batch.

**Cost.** None.
