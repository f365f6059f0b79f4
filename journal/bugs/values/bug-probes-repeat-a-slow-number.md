# The checks of a body read a slow number thousands of times

`probes_repeat_a_slow_number`

**Who found it.** One of our testers, in an attack on [the fix that caused it](bug-bytes-field-lets-a-vast-number-through.md).

**How it showed.** Sixty bodies with the `big.Rat` `1e999999`, 500 short lines and 300 bytes whose base64 was all digits ended all three nodes in ten seconds.

**The cause.** When a message refused the copy with small numbers, the original was probed, several times for each member. A `big.Rat` works the number out at each read.
The probes are bounded in bytes, and this number has eight.

**The fix.** No check falls back on the original. It is read once, for the handler. If the message refuses the copy, it is given a second in which long texts keep their length,
as bytes in hexadecimal or base64 need. If it refuses that too, the body gets 400, and no `Convert` may take it instead. See `internal/schema/body_exponents.go`.

**Tests.** `TestBugProbesRepeatASlowNumber` and `TestBodyThatCannotBeCheckedIsNotTakenForAnOldForm`.

**Cost.** Some sound bodies are refused: see below.

## What was left

A sound body whose text only looked like a vast number was refused, and a number inside a longer text was written out. Both [have been fixed since](bug-vast-number-inside-a-text.md).
