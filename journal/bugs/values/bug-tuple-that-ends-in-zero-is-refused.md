# A tuple that ended in zero was refused

`tuple_that_ends_in_zero_is_refused`. No release had it.

**Who found it.** One of our testers.

**How it showed.** A release wrote `[cents, toll, tax]` in place of `[cents, tax]`, and told the two apart by their lengths. An actor with `[1, 0]` got 500, though the release of version 9 reads it rightly. Nothing was lost.

**The cause.** [The rule for tuples](bug-field-inserted-in-a-tuple.md) asked only where the fields are written, and not whether that made a difference to the value.

**The fix.** A tuple is let through if its new fields are read as zero, and the others are written just as they were stored (`keepsValues`). Each tuple of a list is asked.

**Test.** `TestBugTupleThatEndsInZeroIsRefused`.

**Cost.** Each tuple with an inserted field is read and written once more, until it is saved again. It then has the longer form, which a rollback must be able to read, as if the field had been appended.
With a tax that is not 0 the turn still fails, as it does at version 9: a tuple may gain fields only at its end.
