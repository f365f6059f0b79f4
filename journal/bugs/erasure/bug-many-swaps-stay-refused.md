# A cycle of over 200 unique values stayed refused

`many_swaps_stay_refused`.

**Who found it.** An independent tester.

**How it showed.** 600 actors passed the values of a unique index round, in several pages. All their rows stayed stale, and were reported.

**The cause.** A retry takes 200 rows, so the whole cycle was never in one try.

**The fix.** When that many wait, the server also tries all of a table's waiting rows together. It has 5 s for that, so that no number of refused rows stops the sink. If that is too little they wait on, as part of [the open bug](../connector/bug-swapped-unique-values-stay-refused.md).

**Test.** `TestLongCycleOfUniqueValuesIsWritten`.

**Cost.** While 200 rows or more wait, a part gives up to a twentieth of its time to those tries, for some seconds at once.
