# Batches that were refused whole were not counted as sends

`refused_batches_are_not_counted`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `keelhaul_http_sends_total` lacked 60% to 99% of the refusals, so `KeelhaulSendsFailing` could stay silent.

**Cause.** Sends were counted only after their dispatch.

**Fix.** Every way out of the handler counts them. A batch that is refused unparsed is scanned as it is discarded. An estimate from its length [went wrong](bug-stalled-batch-counts-a-thousand-sends.md).

**Test.** `TestABatchThatIsTurnedAwayCountsAsItsSends`.

**Cost.** One pass over the refused bytes.
