# A second header with another separator was imported as data again

`header_with_another_separator_is_imported_again`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Below `text,box`, the header `text;box;Weight, kg` and its rows were sent to the actors `kg` and `5`, with exit 0.

**The cause.** [A fix](bug-sound-csv-row-is-taken-for-a-seam.md) looked for the other separator only in the key's cell.

**The fix.** That fix is undone.

**Test.** `TestImportStopsWhereAnotherFileMayBegin`.

**Cost.** A cell such as `post|email|phone` needs `--one-header` again.
