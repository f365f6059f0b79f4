# A flight's number was refused as a vast number

`flight_number_is_a_vast_number`. It came with [the fix for slow numbers](bug-probes-repeat-a-slow-number.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** `{"Flight":"6E2134"}` got 400 from a program that has no large numbers, and only checks the form of a flight's number. So did a colour, `00e676`.

**The cause.** A body is checked on a copy with small exponents, here `6E0030`. The type refused that copy, and so the body was refused.

**The fix.** If all that looks vast in such a part is texts with an unsigned exponent of four digits at most, the original is checked. Each read is charged the digits that they would have as numbers,
and a body may spend a million. Beyond that it gets 400, so the work stays bounded.

**Test.** `TestBugFlightNumberIsAVastNumber`.

**Cost.** The checks of a hostile body may handle a million more digits, in numbers of 10,000 at most. The time is not measured.

**Since then** this has been [replaced](bug-vast-number-inside-a-text.md) by a budget for the numbers that a value really holds, which takes longer codes too.
