# A changed default changed sleeping actors

`changed_default_changes_sleeping_actors`

**Who found it.** An independent tester.

**How it showed.** A field was added with the default EUR, and a later release made that USD. An account with no turn in between then owed dollars.

**The cause.** A field that a value lacks is read as the present release's default, and no schema has defaults.

**The fix.** From cluster version 14 the gate records, beside each schema, the default that its values were first read with. A release with another is refused until that schema is retired, or it migrates. See [the decision](../../decisions/630-a-load-loses-nothing.md).

**What failed on the way.** A default as one text of JSON would change whenever a type within it gains a field. So it is recorded part by part.

**Test.** The shared case "a default stays while stored values may lack its field", and `Releases` in `test_values.py`.

**Cost.** The record and CI's file gain `readings`, for workers' types only.
