# The gate missed a Convert that multiplied by another field

**Who found it.** An independent tester, as `gate_misses_a_converted_number`.

**How it showed.** A `Convert` changed a number under its stored name, to `Amount * Count` or `Amount / 3600`. A release that deleted it was admitted, and read 7200 for 21600.

**The cause.** The gate tried the `Convert` on 2,000 and 3,000, with all other fields 0. Both gave 0, which it took for a mere limit.

**The fix** is that of [`releases_with_one_schema_are_confused`](bug-releases-with-one-schema-are-confused.md), which has the attempts and the test. It runs no `Convert`.
