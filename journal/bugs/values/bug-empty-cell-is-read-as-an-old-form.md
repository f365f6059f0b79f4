# An empty cell made a row pass for an earlier form

`empty_cell_is_read_as_an_old_form`. Fixed.

**Who found it.** An independent tester.

**How it showed.** No limit became a limit of 0, by way of the message's `Convert`.

**The cause.** The import left the member out, as an old client would.

**The fix.** For a message that has earlier forms, a row makes a whole body of the present one: null for an empty cell, and zero for a required field with no column. A field whose zero is not known needs a column if nothing else tells the forms apart.

**Test.** `TestImportKnowsAMessagesEarlierForms`.

**Cost.** None.
