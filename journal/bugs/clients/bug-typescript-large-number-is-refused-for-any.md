# An `any` refused TypeScript's large numbers

`typescript_large_number_is_refused_for_any`.

**Who found it.** One of our testers, in an attack on [an earlier fix](bug-typescript-large-number-changes-value.md).

**How it showed.** Of 100 times in nanoseconds that were sent as `number`s to a `map[string]any`, 75 got 400.

**The cause.** The client wrote all the digits of such a number. An `any` holds it as a float and writes it back with fewer, so the node refused it as an integer that would change.

**The fix.** Where a number's shortest digits are not its exact value, the client writes it with an exponent. A float or an `any` takes that, on nodes of any release, and an integer field refuses it.
We left the node's rule alone: without it, an integer from Go or Python would be read back as another.

**Test.** "a number beyond 2^53 is never written as another integer".

**Cost.** Such a `number`, as most values of `Date.now() * 1e6` are, now gets 400 from an integer field. Nothing says whether its exact value or its shortest digits were meant. A `bigint` does.
