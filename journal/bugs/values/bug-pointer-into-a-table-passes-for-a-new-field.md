# A pointer into a table passed for a new field

**Who found it.** One of our testers, in [a fix](bug-inserted-field-reads-other-bytes.md) that had not been released.

**How it showed.** A binary state pointed at a carrier in a package's table, and stored its code. A release appended a byte to the form, and every actor with a carrier got 503.

**The cause.** What is shared has no digest, so no list in the stamp named the field, and it was taken for a new one.

**The fix.** A field that the reader would give no digest, in any element, is not judged as new.

**Test.** `TestBugPointerIntoATablePassesForANewField`.

**Cost.** Such a field is not seen if it really is put into the middle of a form.
