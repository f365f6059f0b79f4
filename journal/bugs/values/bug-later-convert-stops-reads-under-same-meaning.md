# With `SameMeaning`, a later `Convert` made old values unreadable

**Who found it.** An independent tester, as `later_convert_stops_reads_under_same_meaning`. It came with [the fix for an added field](bug-added-field-undoes-same-meaning.md).

**How it showed.** A type folded in a field, with `actor.SameMeaning`, then gained a flag, and then inverted that with a second `Convert`. The deploy was admitted, and a read of an item from before the fold got 500.

**The cause.** After the declared fold, `settle` took the later `Convert` for an undeclared fold, and required it to leave the value unchanged.

**The fix.** The declaration says that the value is like those written after the fold, so it goes through the later `Convert` alone, as they do.
The gate records such a release's meaning as unstated. That tells its restart, which is admitted, from the loss of a `SameMeaning` for the later `Convert`, which is refused.

**Test.** `TestBugLaterConvertStopsReadsUnderSameMeaning`, `TestLaterConvertAfterAFoldWithTheSameMeaning`.

**Cost.** A release that loses the later `Convert`'s `SameMeaning` is refused, where before only the reads that it changed failed.
