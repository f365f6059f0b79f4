# Foreign headers that could be told from rows were not

`marked_foreign_header_is_a_row`.

**Who found it.** An independent tester.

**How it showed.** A second file's header was taken for a row, or for a bad line, and the rows below filled the wrong fields. Yet it had a byte-order mark, or names of fields in all cells but one, or the key's name.

**The cause.** Those signs were not heeded, and the fault model excused more than its argument covered.

**The fix.** The import stops at each, and names `--one-header`. The fault model is narrowed.

**What is left.** `rows_below_a_bad_header_are_sent` is open. An unmarked header of unknown names that is no sound row, as `crate,euros` below `box,cents`, is reported as a bad line, and the import goes on as after any other. To stop at every bad line would fix that, but would end each import at its first typing mistake, so it was not tried.

**Test.** `TestImportStopsWhereAnotherFileMayBegin`. `TestBugRowsBelowABadHeaderAreSent` is expected to fail.

**Cost.** Data with such a sign needs `--one-header`.
