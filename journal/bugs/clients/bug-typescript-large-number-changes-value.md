# TypeScript sent a large number as another integer

`typescript_large_number_changes_value`.

**Who found it.** One of our testers.

**How it showed.** `2 ** 60` was acknowledged, and saved as 24 more.

**The cause.** `JSON.stringify` writes a number's shortest digits and pads them with zeros. A node reads those as an exact integer.

**The fix.** Such a `number` is written with an exponent, which an integer field refuses. At first it was written with all its digits, which [an `any` refused](bug-typescript-large-number-is-refused-for-any.md).

**Test.** "a number beyond 2^53 is never written as another integer".

**Cost.** A retry of such a body from an earlier version of the client has other bytes, and gets `id_reused`.
