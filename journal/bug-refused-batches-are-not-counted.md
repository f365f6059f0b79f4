# Batches that were refused whole were not counted as sends

`refused_batches_are_not_counted`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `keelhaul_http_sends_total` lacked 60% to 99% of the refusals, so `KeelhaulSendsFailing` could stay silent.

**Cause.** Sends were counted only after their dispatch.

**Fix.** Every way out of the handler counts them. A batch that is refused unparsed counts by its length in bytes, at the mean size of a send in the last one that was parsed, and as at least one. To parse it would spend what the refusal saves.

**Test.** `TestABatchThatIsTurnedAwayCountsAsItsSends`.

**Cost.** That part of the count is an estimate.
