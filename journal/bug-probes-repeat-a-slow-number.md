# The checks of a body read a slow number thousands of times

`probes_repeat_a_slow_number`

**Who found it.** One of our testers, in an attack on [the fix that caused it](bug-bytes-field-lets-a-vast-number-through.md).

**How it showed.** Sixty bodies with the `big.Rat` `1e999999`, 500 short lines and 300 bytes whose base64 was all digits ended all three nodes in ten seconds.

**The cause.** When a message refused the copy with small numbers, the original was probed, several times for each member. A `big.Rat` works the number out at each read.
The probes are bounded in bytes, and this number has eight.

**The fix.** No check falls back on the original. It is read once, for the handler. If the message refuses the copy, it is given a second in which long texts keep their length,
as bytes in hexadecimal or base64 need. If it refuses that too, the body gets 400, and no `Convert` may take it instead. See `internal/schema/exponents.go`.

**Tests.** `TestBugProbesRepeatASlowNumber` and `TestBodyThatCannotBeCheckedIsNotTakenForAnOldForm`.

**Cost.** Some sound bodies are refused: see below.

## What is left

- A sound body gets 400 if its unmarshaler verifies a text that looks like a vast number, by a checksum or in any other way, unless that is [a short code](bug-flight-number-is-a-vast-number.md). To check the original ended nodes twice, and to check nothing could lose a field. `TestBugChecksumLikeAVastNumber` shows it.
- A number that an unmarshaler finds inside a longer text, or in a member's name, is not made small, and so is written out. To treat every such text as a number would change most hashes and many UUIDs,
  and so refuse nearly every signed body. That is `vast_number_inside_a_text`, which is open, and `TestBugVastNumberInsideAText` shows it.
- The one read for the handler is the program's own code. A body can give a `big.Rat` many slow numbers there.
