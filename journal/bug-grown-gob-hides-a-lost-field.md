# A gob that grows hides a lost field

`grown_gob_hides_a_lost_field`. **Open.**

**Who found it.** A test, written with [the fix that reopened it](bug-gob-cannot-lose-a-cache-and-gain-an-array.md).

**How it shows.** A reader lacks a hidden field that a gob holds, such as an unexported one of another package's type. It also has an array or a struct that the writer had not, and which takes as many bytes or more. The field's value is dropped without an error. So it was in version 7.

**The cause.** The stamp does not say whether a [hidden field](bug-old-host-erases-field-of-another-package.md) is in the form, or is only a cache. The reader goes by whether the gob has shrunk.

**What was tried.** To demand the very same size caught this, but stopped the actors of a sound release that removed a cache and added a UUID, so it was undone.
The writer should find out which hidden fields its form holds, or the reader should measure a gob without its zeros. Neither has been built.

**Test.** `TestBugGrownGobHidesALostField`, which is expected to fail.
