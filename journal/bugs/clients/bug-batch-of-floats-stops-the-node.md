# A batch of tiny floats ended a node

`batch_of_floats_stops_the_node`

**Who found it.** One of our testers.

**How it showed.** Sixteen bodies of 1 MB of `5e-324`, for a plain `[]float64`, made their host exit. It took its own decoding for endless loops.

**The cause.** strconv reads a subnormal number, or one just out of range, by its slow way, in about 20 µs. That time counted as the handler's.

**The fix.** JSON with more than 1,000 such numbers is decoded with `parseFloat`, in `internal/schema/body_floats.go`, which divides big integers and takes about 1.5 µs. That is only for [types that both versions of `encoding/json` read alike](../values/bug-tiny-floats-switch-to-a-decoder-that-differs.md). For any other, a body with that many gets 400.

**What is left.** Decoding still counts as the handler's time. On two processors four of those sixteen bodies overran and got 500, and the node went on.

**Test.** `TestBugSlowNumbersAreNotLeftToStrconv`, and `TestParseFloatAgreesWithStrconv`.

**Cost.** JSON of 4 kB or more for a type with a float or an `any` is scanned once more.
