# A list of uint8 could not be widened

`widened_uint8_list_stops_its_actor`.

**Who found it.** One of our testers.

**How it showed.** `type Status uint8` became an `int`, which needs no declaration. Each actor with a `[]Status` that was not empty got 500. Nothing was lost.

**The cause.** `encoding/json` writes a list of any uint8 type as base64.

**The fix.** Where the stamp says bytes and the reader has a list of numbers, the text is spelt out first (`internal/schema/stamp_widened.go`).

**Test.** `TestBugWidenedUint8ListStopsItsActor`.

**Cost.** One more pass over a value with bytes in it, when another type has written it.

**What is left.** It is **open** beneath a type's own JSON methods, and without a stamp. Nothing there shows that the text is base64, and to read another text as that would make numbers up. `TestBugWidenedUint8ListIsRefusedBeneathMethods` is expected to fail.
