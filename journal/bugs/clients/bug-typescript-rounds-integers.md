# TypeScript rounded integers above 2^53

`typescript_rounds_integers`. An `int64` of 9007199254740993 in a reply, a state or a turn was read as 9007199254740992.

**Cause.** `JSON.parse` makes a float of every number, and on Node.js 20 it does not show a reviver the text.

**Fix.** `json.ts` reads an integer beyond the safe range as a `bigint`, and writes a `bigint` in a body as an integer. A document that has no
run of 16 digits goes straight to `JSON.parse`.

**Test.** "integers beyond 2^53 are exact".

**Cost.** One search through each answer, and a slower parse of those with such numbers; not measured. A field that grows so large changes its type,
so arithmetic that mixes it with numbers throws, where it used to be wrong. That goes for a whole float between 2^53 and 10^21 too, since JSON does not tell them apart.

**Attacked.** Read against escapes, digits in strings, boxed values and `toJSON`. Nothing was found. A `number` beyond 2^53 in a body is still sent as JavaScript prints it; use a `bigint`.
