# TypeScript took null for the text "null"

`typescript_null_skips_items`.

**Who found it.** An independent tester.

**How it showed.** `after: null` gave 12 items of 26, and `prefix: null` no actor. `{ gte: 2 ** 62 }` asked for another integer.

**The cause.** The newer calls put their arguments into the URL unchecked.

**The fix.** Every argument gets into a URL by one function, which refuses all but strings, and every time-out becomes a deadline by another. `after: null` is the beginning, as a null cursor is.
`prefix: null` is a `TypeError`, since to list all could reach other customers. A whole number is spelt with all its digits.

**Test.** The tables of `clients/typescript/test/calls.test.ts`.

**Cost.** None.
