# A type with only an unmarshaler changed stored values in silence

`unmarshaler_only`. An enum that reads any name it does not know as "unknown" did so to a name stored by another release, and the next turn saved that.

**Cause.** Only types with a marshaler had to write again what they had read.

**Fix.** Every type with an unmarshaler must (`node.unmarshals`).

**Tests.** `TestBugUnmarshalerOnly`, and `TestGeneratedReleasesLoseNothing`, which generates pairs of types that differ in one place, and checks that a turn under the second fails or keeps every value.

At first the check decoded each such value a second time. That doubled the time of a slow unmarshaler, which `TestReadingAStateIsGuardedToo` noticed. Now the
whole value is written once, and its parts are decoded again only if that differs from what was stored.

**Cost.** An encode for each decode of such a type. Not measured. An unmarshaler that was used to migrate stored values now fails the turn, and needs a `Migrate` or a `Convert`.

**Attacked.** Of 30 lossy types, in pointers, lists, arrays, maps, keys, embedded structs and fields with `omitempty` or `string`, 29 failed the turn as they should. One did not: an integer with only `UnmarshalText`
as a map's key, where `{"3":1}` was saved as `{"0":1}`. Such a key is written as its number, so it must now read as that number (`keepsKey`, `TestBugUnmarshalerOnlyAsKey`). A turn that used to renumber such keys now fails.

**Attacked again.** That check refused a sound type: an integer key with `UnmarshalText` for names and `UnmarshalJSON` for numbers. `encoding/json` reads such a key with the latter, and the check asked the former,
so a state that was read correctly before failed its turns. The check now reads the key as `encoding/json` does (`TestAnIntegerKeyIsJudgedByTheUnmarshalerThatReadsIt`), and so refuses only an integer key that would really be saved as another.
Keys that are strings or have `MarshalText` were then still judged by `UnmarshalText` alone. The earlier releases themselves were not run.

**Attacked a third time,** by comparing the check with `encoding/json` itself, on 8 types of key and 16 spellings. It agreed for all six integer types without `MarshalText`. The other two showed the older hole:
a key that is a string or has `MarshalText`, and whose `UnmarshalJSON` changes what its `UnmarshalText` keeps, was changed without an error, as `"13"` to `"3"`.
Such a key is now read by `UnmarshalJSON` too, from the stored bytes (`TestBugKeyWithTwoUnmarshalers`), and all 128 cases agree. A turn that used to change such keys now fails. Someone else then tried 15 sound keys of six types, among them `time.Time`, `slog.Level` and texts that need escapes, and all were read back.
