# What JavaScript loses in silence

## The problem

[538](538-actors-in-typescript.md) keeps nothing that zod returns, and its generated values all came back. But a generator only makes what its author has thought of.
A second reading found the first three rows below. A tester who had only the manual found the others, on real nodes.

| What happened, with no error | The choice | Not chosen |
| --- | --- | --- |
| `z.unknown()` rounded `0.12345678901234567890`, and read `1e-400` as 0 | A text is rejected if a number in it is not the decimal that its float is written as. Integers become `bigint`s | A wrapper that keeps the digits. A handler's arithmetic on it would be the next silent loss |
| An index that called `sort()` reordered the handler's state | Each index reads its own copy | Freezing the state, which the handler must change |
| A release that changed a constant beside an index had the same digest, so the index was not checked | The digest has the file that declares an index or a migration, as Python's has | All loaded modules, which Node.js does not list |
| `fees.forEach(async ...)` in a handler was acknowledged, and never ran | An async hook counts promises, timers and file callbacks, and a step that makes one fails | A warning in the manual, which it had. The price is that a logger which makes a timer fails the turn |
| `{"__proto__": -5}` passed `z.record(z.string(), z.int().positive())`, since zod skips that key and we keep it | We judge that entry. Under a refinement, which would not see it, it is rejected | Always rejecting it. A case shared with Python failed: data with that key could not change languages |
| `z.url()` judged a trimmed copy, and we kept the spaces | A URL must equal what zod makes of it | |
| Once a worker had filled the node's standard error, as a pipe, it never logged again | Its streams' `write` is synchronous | `setBlocking` alone. Each worker that starts makes the shared pipe non-blocking for a moment |

## Wrong guesses

- "zod only judges" has a dual that I had missed: what it judges is its own copy, and that may not be the value that we keep.
- My first check of `__proto__` judged the JSON and not the value read from it, so it rejected a sound `z.int64()`. The generated releases found that at once, in 5 of 300 pairs.
- Leaving the library's frames out of a logged stack needed `import.meta.url`. In a CommonJS bundle that threw, so each error ended its worker. The filter is gone.

## What is left

- `process.nextTick` is not counted, since `console.log` uses it in a test's process. Work that is left to it is never done.
- An async `superRefine` cannot be seen at the start. Each of its turns fails.
- `test/sabotage` now puts its switches into TypeScript too, and has eleven there. The digest has a test and no sabotage.
