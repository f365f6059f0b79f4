# "null" in a field with the option string was applied as zero

`quoted_null_is_applied_as_zero`

**Who found it.** One of our testers.

**How it showed.** `{"cents":"null"}` for a field tagged `json:"cents,string"` got 200, and set a limit of 0.

**The cause.** `encoding/json` takes the quotes off and then treats the text as `null`. Our check looked only for a bare `null`.

**The fix.** `fitting.atQuotedNull` sees it, in a body and in a stored value, and `probe.misfit` does behind an unmarshaler. It is then judged as a `null` is.

**Test.** `TestBugNullIsNotTakenForZero`.

**Cost.** Such a field is scanned once more.
