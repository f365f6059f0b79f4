# A gob that grew hid a lost field

**Who found it.** A test, written with [the fix that reopened it](bug-gob-cannot-lose-a-cache-and-gain-an-array.md).

**How it showed.** A reader lacked a hidden field that a gob held, such as an unexported one of another package's type. It also had an array or a struct that the writer had not, and which took as many bytes or more. The field's value was dropped without an error.

**The cause.** The stamp does not say whether a [hidden field](bug-old-host-erases-field-of-another-package.md) is in the form, or is only a cache. The reader went by whether the gob had shrunk as a whole.

**The fix.** A gob describes itself, so the reader measures it field by field, and any gob within it too (`binary_gob_fields.go`). Each stored field must be written again with [all of its values](bug-old-host-erases-a-bit-within-a-gob.md).

**Tests.** `TestBugGrownGobHidesALostField` and `TestGobIsMeasuredByItsFields`.

**Cost.** Two passes over the form, only for a reader that lacks a hidden field. No format has changed. Such a reader now waits if a type within the gob has also changed its own form, other than by adding bytes.
