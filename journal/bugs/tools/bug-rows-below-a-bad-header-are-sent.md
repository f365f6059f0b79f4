# The rows below a foreign header that read as a bad line were sent

`rows_below_a_bad_header_are_sent`.

**Who found it.** An independent tester, as part of [another bug](../values/bug-marked-foreign-header-is-a-row.md).

**How it showed.** In joined CSV files, `crate,euros` below `box,cents` was reported as a bad line, and the euros below it were imported as cents.

**The cause.** The import took every bad line without a known name for a mistyped row.

**The fix.** It stops at a bad line that could head rows of the table's width: one with two words or more, and no number or date.
An empty first cell counts as a word, since pandas and R write such headers by default.

**What is left.** The rows below `crate,ref,` and `crate,20ft rate` are still sent. A second tester found those forms. Those have the forms of the commonest bad rows: a value left out, and a number with its unit.
The same bytes are one file with a bad line, whose later rows an import promises to send. So no rule can both stop at the one and go on in the other.

**What failed.** We stopped at every bad line. This bug's test passed, and eight others failed, since an import is to report bad lines and send the rest.
Then we stopped at every bad line without a plain number or date. That ended an import at `k,a,`, which only lacks its amount, and would still pass `crate,2027,euros`.

**Test.** `TestImportStopsWhereAnotherFileMayBegin`. `TestBugRowsBelowABadHeaderAreSent` is expected to fail.

**Cost.** A mistyped row such as `box-1,N/A` has the form of such a header, and now stops the import too. So does a bad row of words whose first cell is empty. Mend it, or give `--one-header`.
A foreign header with a number for a name, such as `2027`, still counts as data.

**The end.** No row below a bad line is sent any more, and the guesses above are deleted: see entry 340. The test is `TestNoRowBelowABadLineIsSent`.
