# An omitted text came back as the year 1

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md), with seed 152355.

**How it showed.** Beneath JSON methods, one release has a `string` where the other has a `time.Time`, and nothing is declared. An empty text was omitted. The release with the time read that, and saved it as `0001-01-01T00:00:00Z`, which the first then took for its text.

**The cause.** The rule against that looked the field up by its member's name. A [marshaler's second struct](bug-wire-struct-hides-a-retype.md) had given the member another.

**The fix.** If a member that was not stored is written as the zero time, and no field is named like it, the reader pairs the Go fields there. It waits if any has gone from text to a time.

**Test.** `TestBugOmittedTextBecomesYearOne`, in `test/pairs`.

**Cost.** One more pairing of the fields, for such a member.
