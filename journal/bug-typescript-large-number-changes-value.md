# TypeScript sent a large number as another integer

`typescript_large_number_changes_value`.

**Who found it.** One of our testers.

**How it showed.** `2 ** 60` was acknowledged, and saved as 24 more.

**The cause.** `JSON.stringify` writes a number's shortest digits and pads them with zeros. A node reads those as an exact integer.

**The fix.** A `number` between 2^53 and 10^21 is written with all its digits. From there on JSON has an exponent, which an integer field refuses.

**Test.** "a number beyond 2^53 is written as the integer that it is".

**Cost.** A retry of such a body from an earlier version of the client has other bytes, and gets `id_reused`.
