# The rows below a foreign header that read as a bad line were sent

`rows_below_a_bad_header_are_sent`. Fixed.

**Who found it.** An independent tester, as part of [another bug](bug-marked-foreign-header-is-a-row.md).

**How it showed.** In joined CSV files, `crate,euros` below `box,cents` was reported as a bad line, and the euros below it were imported as cents.

**The cause.** The import took every bad line without a known name for a mistyped row.

**The fix.** It stops at a bad line that could head rows of the table's width: one with two words or more, and no number or date. An empty cell for a required field does not stop it, since the rows below such a header would be bad too.

**Test.** `TestBugRowsBelowABadHeaderAreSent` and `TestImportStopsWhereAnotherFileMayBegin`.

**Cost.** A mistyped row such as `box-1,N/A` has the form of such a header, and now stops the import too. Mend it, or give `--one-header`.
A foreign header with a number for a name, such as `2027`, still counts as data.
