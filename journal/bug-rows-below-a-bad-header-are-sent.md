# The rows below a foreign header that read as a bad line were sent

`rows_below_a_bad_header_are_sent`. **Open,** and fixed in part.

**Who found it.** An independent tester, as part of [another bug](bug-marked-foreign-header-is-a-row.md).

**How it showed.** In joined CSV files, `crate,euros` below `box,cents` was reported as a bad line, and the euros below it were imported as cents.

**The cause.** The import took every bad line without a known name for a mistyped row.

**The fix.** It stops at a bad line that could head rows of the table's width: one with two words or more, and no number or date.

**What is left.** A second tester found that the rows below `,crate,ref` and `crate,20ft rate` are still sent. Those have the forms of the commonest bad rows: a value left out, and a number with its unit.

**What failed.** We stopped at every bad line. This bug's test passed, and eight others failed, since an import is to report bad lines and send the rest.

**Test.** `TestImportStopsWhereAnotherFileMayBegin`. `TestBugRowsBelowABadHeaderAreSent` is expected to fail.

**Cost.** A mistyped row such as `box-1,N/A` has the form of such a header, and now stops the import too. Mend it, or give `--one-header`.
A foreign header with a number for a name, such as `2027`, still counts as data.
