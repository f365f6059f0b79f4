# A list of uint8 cannot be widened

`widened_uint8_list_stops_its_actor`. **Open.** It breaks P129, and loses nothing.

**Who found it.** One of our testers.

**How it shows.** `type Status uint8` becomes an `int`, which should need no declaration. Each actor with a `[]Status` that is not empty gets 500.

**The cause.** `encoding/json` writes a list of any uint8 type as base64.

**Tried, and undone.** Where the stamp said bytes and the reader had a list of numbers, the text was spelt out first. The tester's script held. But another tester then retyped a `[]byte` of packed
numbers to `[]int64`, with no `Migrate`, and it was read as one number for each byte. The two have the same stamp, and a refusal is better than that wrong answer.

**To avoid it,** add a `Migrate` or a `Convert`.

**Tests.** `TestBugWidenedUint8ListStopsItsActor` is expected to fail. `TestBugPackedBytesAreReadAsNumbers` guards against the other, and fails if the attempt is put back.
