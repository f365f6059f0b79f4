# TypeScript sent NaN as null, which was saved as 0

`typescript_nan_becomes_zero`. A deadline whose date did not parse was acknowledged, and fired at once.

**Cause.** `JSON.stringify` writes `NaN`, `Infinity` and an invalid `Date` as `null`, and likewise `undefined` or a function in an array.
It writes a `Map` or a `Set` as `{}`.

**Fix.** `json.ts` refuses all of these with a `TypeError` that names the field, before anything is sent. Python and Go refused them already.

**Test.** "a body that JSON would change is refused".

**Cost.** A call of a function for each value in a body, not measured.

**Attacked.** Read against escapes, digits in strings, boxed values and `toJSON`. Nothing was found.
