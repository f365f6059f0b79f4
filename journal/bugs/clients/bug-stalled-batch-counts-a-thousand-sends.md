# A stalled batch of two sends counted as a thousand

`stalled_batch_counts_a_thousand_sends`. Fixed.

**Who found it.** An independent tester.

**How it showed.** An upload that stalled after 1,000 bytes added 1,000 `unavailable` to `keelhaul_http_sends_total`, which a critical alert watches.

**Cause.** The count was a guess: the announced length, divided by the size of a send in anybody's last batch.

**Fix.** The body of a refused request is read anyway, to be discarded. Its sends are counted as they pass, without memory. A frame states its count.

**Test.** `TestTheSendsOfABatchThatIsTurnedAwayAreNotGuessed`.

**Cost.** One pass over the refused bytes. A batch that is refused while still gzipped counts as one send.
