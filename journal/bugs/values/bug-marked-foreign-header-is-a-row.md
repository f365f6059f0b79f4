# Foreign headers that could be told from rows were not

`marked_foreign_header_is_a_row`.

**Who found it.** An independent tester.

**How it showed.** A second file's header was taken for a row, or for a bad line, and the rows below filled the wrong fields. Yet it had a byte-order mark, or names of fields in all cells but one, or the key's name.

**The cause.** Those signs were not heeded, and the fault model excused more than its argument covered.

**The fix.** The import stops at each, and names `--one-header`. The fault model is narrowed.

A header of unknown names that is no sound row was [another bug](../tools/bug-rows-below-a-bad-header-are-sent.md).

**Test.** `TestImportStopsWhereAnotherFileMayBegin`.

**Cost.** Data with such a sign needs `--one-header`.
