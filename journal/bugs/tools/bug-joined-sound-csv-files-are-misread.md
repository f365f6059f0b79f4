# Joined CSV files that each import alone were misread

`joined_sound_csv_files_are_misread`.

**Who found it.** An independent tester.

**How it showed.** A phone number was stored as an email if the first file had no last line break, or the second another separator or a space before a quoted name. Titles and `sep=` lines became actors.

**The cause.** Only the first header was read with that care, and after a bad line the old header stayed in force.

**The fix.** The import stops, and names `--one-header`, at `sep=`, at a header with another separator, and at a bad line that has the key's name. With `--skip N` it holds N rows back, and stops before them if a header follows. The manual now says which files may be joined. A header that is glued to the last row and has another separator can still pass for data, as [the fault model](../../../docs/guarantees.md) says.

**Test.** `TestImportStopsWhereAnotherFileMayBegin` and `TestTitleOfAJoinedFileIsNoRow`.

**Cost.** A file with one title and repeated headers must lose the title first. With `--skip N`, a pipe's rows are sent N rows late.
