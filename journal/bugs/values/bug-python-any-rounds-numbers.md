# Any JSON in Python rounded its numbers

`python_any_rounds_numbers`

**Who found it.** An independent tester.

**How it showed.** 99999999999999.99 in a `JsonValue` was stored as 99999999999999.98.

**The cause.** It was read as a float, and only the rounded value was compared with its copy. TypeScript had been mended alone.

**The fix.** A text is rejected if a fraction in it is not the decimal that its float is written as, by TypeScript's rule.

**Test.** The shared case "any JSON takes no number that a float would round".

**Cost.** Such a body gets 400. Send the number as a string.
